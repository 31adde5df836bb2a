# The console restored a removed payee

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** After Rename and then Remove on one payee, Review added it back, and a later payment to it was signed.

**Cause.** Rename copied the address into the form that adds a payee, and Review submits that form.

**Fix.** Remove clears the form if it holds that address.

**Cost.** None.

**Test.** `web/test/editing.test.js`: "a payee that is removed during its renaming stays removed".
