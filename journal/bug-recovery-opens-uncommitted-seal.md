# A recovery opened seals that had never been committed

**Found by** a model that tested the operator's tools.

**How it showed.** All five nodes were killed under load. Three restarted, signed the open payments or refused them as `expired`, and lost their disks. After a recovery from
the old leader, up to three of those request IDs returned a new signature during the freeze. `settlement` looked for that signature, and called the paid payment `expired`.

**Cause.** A recovery commits its source's last entries. [Their refusals were superseded](bug-uncommitted-entry-refuses-signed-payment.md), but their seals were opened like any other.

**Fix.** The `Divergence` ends each open payment that was sealed since its `RefusalTime` as `failed` with `outcome_unknown`. The lost log may have signed it on a later day,
so the next entry charges its own day too if that differs. `audit verify` checks such a record as a sealed payment.

**Rejected.** Returning the payment to a reservation: a checkpoint is installed only if it undoes no seal. Using `LossTime`: that includes the last committed entry, whose signatures were returned.

**Cost.** A seal that was committed, but lies beyond the source's stored commit index, no longer returns its signature. After a midnight it counts twice in the monthly and rolling totals.

**Tests.** `ledger.TestUncommittedSealIsNeverOpened`, `audit.TestVerifyChecksADiscardedSealAsASealedPayment`.
