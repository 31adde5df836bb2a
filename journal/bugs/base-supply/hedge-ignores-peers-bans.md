# Base rounds were hedged although bans left no other signer

**Found by** a model that read the coordinator. In the simulation, 8 payments took 24 rounds.

**How it showed.** Slow rounds were repeated with their own signers, which used up stock. Nothing was signed wrongly.

**Cause.** The test for another signer knew only the leader's bans.

**Fix.** It uses the set of signers that placement and readiness use.

**Cost.** None.

**Test.** `sim.TestSlowBaseRoundIsNotHedgedIfPeersBansLeaveNoOtherSigner`.
