# The console said that a payment waits again after a late stop

**Found by** a model that tested the clients.

**How it showed.** By reading: the text contradicted docs/policy.md.

**Cause.** Since entry version 3, a payment that someone tried to stop during its signing is signed or refused. The console kept the earlier text.

**Fix.** After a late rejection or retraction, it says that the payment is refused if the signing times out.

**Cost.** None.

**Tests.** "a rejection can be repeated after a quota, and during signing" in `accuracy.test.js`.
