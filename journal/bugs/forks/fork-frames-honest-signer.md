# On a fork, an honest signer could be banned

**Found by** a model that [reviewed the cryptography](../../cryptography-review.md), by reading. It was never reproduced on a forked cluster.

**Cause.** A plain mask share does not name its seal. Dishonest operators could make an honest one's share of another fork's mask agree with three others,
and its correct signature share then looked wrong by its own word.

**Fix.** A ban needs the signer's signature on its mask share, which names the seal. Without that it is only chosen last.

**Follow-up.** A model that tested the fix found that with one operator down, such a signer was not even avoided, because suspects were recorded only with the proof
of the failure (`sim.TestBadSignerWithAnUnsignedMaskShareIsAvoidedAmongFour`).

**Still open.** With one operator down, a signer that also sends a wrong mask share spoils the payments that it signs: any of the four shares could be the wrong one.
The leader [now tries other signers](../payments/stalled-opening-blames-nobody.md) after such an opening. `sim.TestPaymentWithAWrongMaskShareEndsAmongFour` is expected to fail.

**Cost.** Judging a bad seal takes one more round trip. A cheater avoids the ban by not signing, as it could by sending a wrong mask share.

**Test.** `coordinator.TestDiagnosisBansOnlyWithProof`.

**Later.** ed670892 removed `TestPaymentWithAWrongMaskShareEndsAmongFour`. The case is an [inherent limit](../../../docs/threat-model.md#outside-the-promises), with `sim.TestPaymentWithAWrongMaskShareEndsOnceTheFifthOperatorReturns`.
