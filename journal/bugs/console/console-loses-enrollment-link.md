# A reload lost the enrollment link

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** The person had to create another passkey.

**Cause.** The link existed only in the document, and an authenticator reveals its public key once.

**Fix.** The tab's history entry keeps the link and its code until the person goes to the sign-in.

**Cost.** None.

**Test.** `web/test/people.test.js`: "a reload keeps the enrollment link and its code".
