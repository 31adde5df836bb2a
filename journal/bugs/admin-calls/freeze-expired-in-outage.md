# A freeze expired in an outage that payments survived

**Found by** a model that read the manual's limits and the journal.

**How it showed.** After 5 minutes of an outage, a waiting freeze had an expired timestamp, while the SDKs signed waiting payments again.

**Cause.** A freeze was identified by its signed bytes. A second signature would have been a second freeze, which can undo a later unfreeze.

**Fix.** A freeze may have the query `call_id`. From entry version 5 the ledger records its execution under the key, the target and that ID, so all its signatures take effect once. Both SDKs send a random ID, and sign again each minute.

**Cost.** One optional query parameter.

**Test.** `ledger.TestFreezeWithACallIDTakesEffectOnce`, `client.TestFreezeIsSignedAgainUnderItsCallID`, and the TypeScript SDK's test of calls that are signed again.

**The console** gave up after 4 s. Later its page repeated the freeze, but only while it was open, and a passkey had to confirm it again every 4.5 minutes.

- The console's server now repeats an unanswered freeze for up to 24 hours. It does so for 100 freezes of each key whose role the cluster has confirmed to it. All other keys share 100, because anyone can make a passkey. At first they had none, so a server that had restarted during an outage repeated nothing, as a model found by reading (`console.TestKeysOfUnknownRoleShareTheirRetries`).
- The `call_id` is an Ed25519 key, so a passkey's assertion names that key. From entry version 5 the key's signature of a later timestamp renews the assertion (`rule.FreezeRenewalProofs`). The first three minutes use the plain assertion, which entry version 4 accepts too.

**Rejected.** A longer validity of the assertion itself. Rejections would have to be stored for as long, which lets a stranger fill their table. A renewal is an ordinary request of 5 minutes, and nobody who has only seen it can make another.

**Cost.** A console's host can delay a freeze that an admin confirmed by 24 hours, not 5 minutes. "Stop waiting" does not stop the server. The server keeps the freeze in memory, so a restart loses it unless the page is open. An earlier `audit verify` rejects an export with a renewal.

**Tests.** `ledger.TestUnattendedPasskeysFreezeOutlastsAnOutage`, `passkey.TestRenewalRules`, `client.TestPasskeysFreezeIsRenewedWithoutAnotherAssertion`, `console.TestFreezeIsRepeatedAfterItsPageHasClosed` and `console.TestConsoleFreezesAfterTheOnlyCallOfItsPageHasFailed`. The first was an expected failure that sent the expired bytes again. It now requires that those fail, and that a renewal succeeds without the authenticator.
