# A freeze expired in an outage that payments survived

**Found by** a model that read the manual's limits and the journal.

**How it showed.** After 5 minutes of an outage, a waiting freeze had an expired timestamp, while the SDKs signed waiting payments again.

**Cause.** A freeze was identified by its signed bytes. A second signature would have been a second freeze, which can undo a later unfreeze.

**Fix.** A freeze may have the query `call_id`. From entry version 5 the ledger records its execution under the key, the target and that ID, so all its signatures take effect once. Both SDKs send a random ID, and sign again each minute.

**Cost.** One optional query parameter.

**Test.** `ledger.TestFreezeWithACallIDTakesEffectOnce`, `client.TestFreezeIsSignedAgainUnderItsCallID`, and the TypeScript SDK's test of calls that are signed again.

**The console** gave up after 4 s. Its page now chooses the `call_id`, and repeats the freeze until the cluster answers or the admin stops it. It reuses a passkey's assertion for 4.5 minutes, and then asks for another under the same ID. A delayed copy can do no more than before: it expires after 5 minutes, and has no effect if another copy had one.
The web test "a passkey's freeze outlasts an outage and the lifetime of its assertion" and `ledger.TestPasskeysFreezeThatIsSignedAgainTakesEffectOnce` show that.

**Still open.** Each assertion needs the person. A longer validity of the first was not built: a console's host could keep a freeze that long and send it after an unfreeze, and the rejections of forged assertions would have to be stored for as long, which lets a stranger fill their table. `ledger.TestUnattendedPasskeysFreezeOutlastsAnOutage` is expected to fail.
