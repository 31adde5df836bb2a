# The console's payments omitted new ones

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** A list without an open payment kept "No payment matches." after the agent had paid.

**Cause.** It refreshed only while it listed an open payment, to save searches.

**Fix.** It always refreshes. Without an open payment, it waits at least ten times as long as its last load took.

**Cost.** One more read every 5 s for such a page.

**Test.** `web/test/editing.test.js`: "a list without open payments shows a new payment".
