# A replacement left seals with too few openers

**Found by** a model that tested key epochs.

**How it showed.** Operator 5 was replaced while operator 4 was down. Once the newcomer was ready, a restart of one of operators 1 to 3 left the Base payments that were
sealed at that moment unanswered. After two more replacements, 5 to 8 signatures that clients already held read `failed` with `bad_share`.

**Cause.** A seal opens only with three holders of the mask seeds that it names. On a tie in the number of holders, a Base wallet stayed on the earlier epoch
[to keep its pool](../base-supply/replacement-drops-the-correlation-pool.md), so its seals named seeds that the newcomer lacks, although the newcomer counted as one of the three
signers. And `approve` protected the holders of wallets, but not the openers of seals.

**Fix.**

1. The tie keeps the earlier keys only while every holder of the later ones can open the earlier seeds.
2. A successor that would leave an unrecorded seal with fewer than three openers gets no approval and no [readiness](epoch-start-checks-one-shard.md).
   `--abandon-unconfirmed` accepts the loss, because an operator that is gone for good must stay replaceable.
3. Such a seal then fails as `seal_lost` (rule `LostSeals`), which blames no signer.

**Failed attempt.** Preferring the later keys as soon as three available operators hold them, whatever the counts. That picked keys with three holders over keys with
four while a resharing was being accepted, so that one abstaining holder would have stopped the wallet. `ledger.TestSourceStaysUntilFiveOperatorsAccept` caught it.

**Cost.** With one operator down during a replacement, Base loses its inherited pool when the newcomer accepts its shares, and signs at the rate of the OT channels until
all five run. A new reason code.

**What remains.** A seal that is made while the newcomer has no shares yet needs three of the other four. The manual allows only one further failure until then.

**Tests.** `sim.TestReturnedSignaturesSurviveReplacementsWithAnOperatorDown`, `sim.TestEpochWaitsForTheHoldersOfAnOpenSeal`,
`ledger.TestRetiredSealFailsOnlyWithTheSharesOfAllContinuingOperators`.
