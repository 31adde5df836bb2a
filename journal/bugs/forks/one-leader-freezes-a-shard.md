# One leader could freeze a whole shard

**Found by** a model that reviewed the protocol.

**How it showed.** In the simulation, a dishonest leader appended a `FreezeAll` with its own signature. Every business was frozen until a reconciliation, and its reservations failed.

**Cause.** Only the `Recovery` beside that command needed three signatures, and nothing tied the two together. A `Renumbering` had the same flaw.

**Fix.** Both are no-ops unless the next command is a `Recovery` that three operators signed for that index. After a `Renumbering` it serves only as that proof.

**Cost.** A rule of entry version 5.

**Tests.** `sim.TestLeaderCannotFreezeAShard` and `ledger.TestFreezeAndRenumberingNeedTheSignaturesOfARecovery`.
