# A recovery forgot the request IDs after an entry that was damaged everywhere

**Found by** a model that reviewed the known limits.

**How it showed.** The only survivor's log had a damaged entry that its stored state had not applied. After the recovery and an empty reconciliation, a payment from a later, intact entry read 404 and was signed again.

**Cause.** `inspect` cut the log at the damage, because later verdicts depend on that entry, and ignored the rest.

**Fix.** `inspect` reads the truncated entries and reports their payment requests and withdrawal transactions. The plan lists them as dropped seals without an ID. The ledger consumes each request ID that the kept log has not decided,
reserves its bytes, and counts it once at the reconciliation.

**Rejected design.** Listing only the sealed requests. A seal names its payment by a serial number that depends on the damaged entry, and can itself be in a damaged or lost one.

**What remains.** The requests in the damaged entry itself, which no survivor has.

**Cost.** One rule of entry version 5, and a field in reports. A request that had been refused after the damage also fails with `outcome_unknown`, and counts unless the admins list it with the amount 0 or pass `--count-only-listed`.

**Tests.** `e2e.TestRecoveryKnowsTheRequestIDsAfterADamagedEntry` and `ledger.TestDroppedRequestsCountOnceAndSpareTheKeptSeals`.
