# `cuvane status` and `/readyz` reported service while nothing could be signed

**Found by** two models, which tested time and the operator's tools.

**How it showed.** With two wrong clocks and a third node down, `status` exited with 2, "every shard can sign". After a recovery, the source's `/readyz` was 200
while the shard waited for a fourth operator. Both also ignored bans.

**Cause.** `status` counted caught-up voters whatever their state. `/readyz` tested the node's own replica, and not whether its shard had three signers.

**Fix.** Readiness is decided for each shard. It now also needs a finished recovery, and a signing round that bans, clocks and halts permit, by
[the predicate that placement uses](../elections/banned-operator-leads.md). A node reports each unready voter, and `status` applies that predicate to the others.
The peers' statuses trail their replicas, so a lack of signers counts after 0.5 s.

Reading the code showed the opposite error too. A node was unready during each election of a shard that its sibling held, because only a leader reports the voters.
It now keeps the last report for 1 s.

**Cost.** A banned operator's nodes are unready. `/v1/status` has one more optional field.

**Tests.** `sim.TestBannedNodeAndShardWithoutSignersAreNotReady`, `sim.TestRecoveredShardIsNotReadyBeforeFourOperatorsJoin`,
`sim.TestReadinessOfANodeWithoutTheReplicaOutlastsAnElection`, and new cases of `TestStatusFindsProblems` in `cmd/cuvane`.
