# The console offered a passkey a change that it cannot sign

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** A pending withdrawal had Co-sign, a prompt, and then an error.

**Cause.** Only the cluster checked a passkey's scope.

**Fix.** The console's server runs the same check. Such a change shows its command and no button. For a policy, which needs its base, the review refuses before any prompt.

**Cost.** None.

**Test.** `web/test/people.test.js`: "a passkey is not prompted for a change that only key files can sign".
