# A signer that also spoiled its mask share stayed chosen

**Found by** a model that tested dishonest operators, in the simulation. **Partly fixed.**

**How it showed.** With one operator down, a signer with wrong signature and mask shares left 10 of 10 payments open.

**Cause.** Signers were judged only after four mask shares had agreed, and only three were correct.

**Fix.** Three honest mask shares open any honest seal, so an opening that still fails after 500 ms is evidence. On Solana, each signature share is checked
against its sender's own mask share, or an interpolated one if that is missing. On Base, the signers join [the elimination](../base-supply/bad-ecdsa-signer-stays-chosen.md),
which now also avoids a single operator that is in all bad sets. Both only lower a rank: a ban still needs proof.

**Still open.** The first payments stay open until the fifth operator returns: one for each shard, term and hour on Solana, two for each node and hour
on Base, and those that are sealed before the diagnosis.

**Cost.** An operator that sends a wrong mask share, while only two others answer, can get an honest signer chosen last for an hour.

**Tests.** `sim.TestBadSignerWithAWrongMaskShareIsAvoidedAmongFour`, `sim.TestSignerThatStallsOpeningsIsAvoidedAmongFour`.
