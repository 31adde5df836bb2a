# The reconciliation signed a lost payment or withdrawal again

**Found by** a model that tested the operator's tools.

**How it showed.** A payment that waited for approval in the surviving log had been signed in the lost part. It stayed open, and was approved and signed again after the unfreeze. A lost withdrawal that the admin sent again, as the manual said, was signed at once. Other lost payments read `refused` although a signature existed.

**Cause.** The recovery relied on an ordinary freeze, which leaves waiting payments open, does not stop withdrawals, and says that no signature exists.

**Fix.** From a recovery's freeze until it is lifted, the ledger ends each unsealed payment or withdrawal of the business as `failed` with `outcome_unknown`, charges it, and keeps its bytes from other request IDs. The freeze makes all reservations overdue. Ending them in the freeze's own entry was the first design; that entry has no stamp, so they would have been charged to the day of the last surviving entry.

**Cost.** Entry version 3. No withdrawal before the unfreeze. An agent that still runs after the reconciliation uses up its caps with payments that were never signed. After the unfreeze, a lost request ID still cannot be told from a new one.

**Tests.** `ledger.TestRecoveryEndsOpenPaymentsWithAnUnknownOutcome`, `ledger.TestLostRequestIDsEndWithAnUnknownOutcome`. Three tests that expected `business_frozen` after a recovery now expect `outcome_unknown`.
