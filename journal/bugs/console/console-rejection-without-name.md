# A rejection showed a key and no name

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** A rejected payment had 64 hex digits in place of the person.

**Cause.** The page printed the API's message.

**Fix.** It labels `rejected_by` as it does an approver.

**Cost.** None.

**Test.** `web/test/people.test.js`: "a rejection names its person".
