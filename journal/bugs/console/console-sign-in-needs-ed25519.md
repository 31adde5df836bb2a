# A browser without Ed25519 enrolled a passkey and could not sign in

**Found by** a model that tested outside services and formats.

**How it showed.** Each sign-in showed "Algorithm: Unrecognized name".

**Cause.** The session key is Ed25519, and only the sign-in generated one.

**Fix.** The enrollment generates one first, and both say that the browser must be updated. Such a browser still cannot sign in, which would need another session proof in the protocol.

**Cost.** None.

**Test.** `web/test/people.test.js`: "a browser without Ed25519 is told so before it creates a passkey or signs in".
