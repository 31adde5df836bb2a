# The console showed a signing wallet as frozen

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** Manage kept "This wallet is frozen" after other admins had lifted the freeze, and Review then failed until a reload, which lost the edits.

**Cause.** The editor and the People page read the policy once.

**Fix.** Both read it every 5 s. The freeze control always follows. A form with input keeps it and says that it is out of date. Review applies the edited keys to the policy in force, and refuses a key that another change has replaced.

**Cost.** An open editor reads one or two whole policies every 5 s.

**Test.** `web/test/editing.test.js`: the first four tests.
