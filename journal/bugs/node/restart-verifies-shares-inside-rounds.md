# A restarted node verifies its key shares inside rounds

**Found by** a model that traced the late answers after a power loss of all five nodes.

**How it showed.** With 44,000 wallets, verifying shares took 38% to 53% of the nodes' CPU in the first seconds, and payments waited up to 2.5 s after the nodes were ready.

**Cause.** Shares are kept only in memory. Their preloading began only once the replica had caught up and knew a leader, which is when the backlog arrives, and the node reported itself ready meanwhile.

**Fix.** Preloading starts with the replica's first pass, and so uses the idle time of the election and the catch-up. `/readyz` waits for it, for at most 10 s after the start. The comparison with the commitments stays: skipping it for confirmed batches was faster, but removes a cryptographic check.

**Cost.** A node becomes ready later, by the time that its preloading takes. The gain was not measured on real processes. The work is the same, so a backlog that arrives before the end of the preloading still competes with it.

**Tests.** `sim.TestKeySharesLoadBeforeTheFirstElection`, `sim.TestRestartedNodeIsReadyOnlyWithItsKeyShares`.
