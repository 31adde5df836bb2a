# Nodes without enough CPU kept electing

**Found by** the models that measured [overload](../../overload.md#a-collapse-on-one-core) and [upgrades](../../upgrade.md#what-remains).

**How it showed.** One-core nodes in overload had 85 to 107 elections and signed almost nothing for a minute. An upgrade on a starved machine kept electing for 40 s.

**Cause.** Neither run was traced. Peers' messages wait for their readers' turn, so they arrive late and in bursts, and the timeouts were fixed. The simulation
collapses in that way once all messages are held up by as much as 400 ms.

**Fix.** Elections now allow for the [round trip](no-leader-at-long-round-trips.md) and for [slow writes](slow-syncs-depose-leaders.md). A node also measures how late each peer's statuses
are. If even its most punctual quorum is late, the election timeout, the quorum check and the test for a responsive peer grow with that, to about 1 s. Two faulty
operators cannot cause this, and one outage adds nothing, so failover among healthy nodes is as fast as before. No safety bound changes.

**What remains.** The estimate takes about a second to rise, so a sudden delay can still cost the leader. Its successor's election
needed [two more fixes](votes-expire-in-transit.md).

The fix is not confirmed on real nodes, because the collapse did not recur with the previous release. One run of each, with one core a node and 39,000 payments a second for 12 s on a shared machine,
had 63 changes of leader before and 53 after, the balancer's included. The longest waits were 8.4 and 12.8 s. Two runs of each on three shared cores, with a starved generator, showed no difference.

**Cost.** In such an overload, a real failure takes up to five times as long to detect.

**Tests.** `sim.TestLeaderStaysWhileAllMessagesArriveInBursts`, `peers.TestOnlyLateStatusesOfThreeOperatorsExtendTimeouts`.
The former also passes with fixed timeouts, and `sim.TestLeaderStaysWhileBurstsAreUpToASecondLate` does not.

`sim.TestLeaderStaysWhenLateBurstsBeginSuddenly` is expected to fail. If the first late burst is the leader's, its followers see the same as after its failure. To keep it they would have to wait for over a second
in every failover, which leaves too little of the 2 s for the election and the payment.
