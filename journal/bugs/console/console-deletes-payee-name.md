# Adding a listed payee deleted its name

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** With an empty name, the edit removed the name for the whole business.

**Cause.** Adding and renaming shared a form, and were not told apart.

**Fix.** A name changes only if it differs from what Rename copied into the form, or else is not empty.

**Cost.** None.

**Test.** `web/test/editing.test.js`: "adding a listed payee without a name keeps its name, and only Rename deletes it".
