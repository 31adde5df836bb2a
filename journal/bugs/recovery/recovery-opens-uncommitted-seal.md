# A recovery opened seals that had never been committed

**Found by** a model that tested the operator's tools.

**How it showed.** All five nodes were killed under load. Three restarted, signed the open payments or refused them as `expired`, and lost their disks. After a recovery from
the old leader, up to three of those request IDs returned a new signature during the freeze. `settlement` looked for that signature, and called the paid payment `expired`.

**Cause.** A recovery commits its source's last entries. [Their refusals were superseded](uncommitted-entry-refuses-signed-payment.md), but their seals were opened like any other.

**Fix.** The `Divergence` ends each open payment that was sealed since its `RefusalTime` as `failed` with `outcome_unknown`. The lost log may have signed it on a later day,
so the next entry charges its own day too if that differs. `audit verify` checks such a record as a sealed payment.

**What the first fix missed.** A model that tested it found three gaps.

- After a fork, `RefusalTime` was that of the first refusal, so earlier open seals were opened: 5 to 23 second signatures a run. It now covers open seals too.
- On the seal's own day, the rolling cap kept the seal's time: $550 were signed in 4.5 hours under $300. The sliding windows are now charged again.
- Both sides of a fork can record a signature, and `settlement` called the kept one `expired`. Lists now mark each payment that was sealed since `lost_since`, and it is `settled` or `unknown`.

**Rejected.** Returning the payment to a reservation: a checkpoint is installed only if it undoes no seal. Using `LossTime`: that includes the last committed entry, whose signatures were returned.

**Cost.** A seal that was committed, but lies beyond the source's stored commit index, no longer returns its signature. It counts twice in the rolling total, and after a midnight in the monthly one.

**Tests.** `ledger/recovery_seal_test.go`, `ledger.TestFirstRefusalTimeExcludesOnlyEarlierEvaluations`,
`settlement.TestPaymentThatMayHaveAnotherSignatureIsSettledOrUnknown`, `audit.TestVerifyChecksADiscardedSealAsASealedPayment`.
