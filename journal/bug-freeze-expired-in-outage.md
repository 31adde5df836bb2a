# A freeze expired in an outage that payments survived

**Found by** a model that read the manual's limits and the journal.

**How it showed.** After 5 minutes of an outage, a waiting freeze had an expired timestamp, while the SDKs signed waiting payments again.

**Cause.** A freeze was identified by its signed bytes. A second signature would have been a second freeze, which can undo a later unfreeze.

**Fix.** A freeze may have the query `call_id`. From entry version 5 the ledger records its execution under the key, the target and that ID, so all its signatures take effect once. Both SDKs send a random ID, and sign again each minute.

**Cost.** One optional query parameter. A passkey signs once, so its freeze still expires.

**Test.** `ledger.TestFreezeWithACallIDTakesEffectOnce`, `client.TestFreezeIsSignedAgainUnderItsCallID`, and the TypeScript SDK's test of calls that are signed again.

**Still open for passkeys.** Another signature needs another gesture of the person, so only a longer validity of the first could help. That would let a console's host keep a freeze and send it after an unfreeze, and each rejection would have to be stored for as long. It was not built. The console gives up after 4 s and says so. `ledger.TestPasskeysFreezeOutlastsAnOutage` is expected to fail.
