# The manual's rule for repeated events delivered a signed payment twice

**Found by** a model that tested recoveries.

**Symptom.** After a 409, a consumer booked one signature twice.

**Cause.** The seal survived and the signature's record was lost, so the recovered shard appended `signed` again, with another `time`. [The rule](event-deduplication-drops-events.md) compared that field.

**Fix.** For a payment's event, a consumer compares only `payment`. No code changed.

**Cost.** None.

**Test.** `ledger.TestSignatureThatIsRecordedAgainAfterARecoveryIsSkipped`.
