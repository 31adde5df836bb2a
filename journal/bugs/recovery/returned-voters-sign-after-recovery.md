# Three disks that returned after a recovery signed request IDs again

**Found by** a model that tested recovery.

**How it showed.** Operators 1 to 3 lost their disks, and the recovered log signed the agents' retries. The disks returned, and the three nodes were started while the
other two were down. They elected a leader and signed without a freeze. In two runs, 1 and 8 request IDs had a second signature.

**Cause.** The replaced voters are still a quorum of their own log. Only `recover` read the applied approvals beside the key file.

**Fix.** A starting node reads each shard's latest applied plan time. A replica with an earlier epoch counts as restored, whatever its anchor proves, and so do its
reporters with such an epoch. It never counts as caught up before it has the recovery, so an empty node does not become a voter of the earlier log either.

**Rejected design.** A node that refused to start with such data could not restore an older backup, although the recovered log is up.

**What remains.** Three machines that return with their earlier key directories see the same as in an outage of the other two operators, in which they must sign.
No rule on those machines can tell the two apart, but [their clients can](earlier-log-serves-recovered-clients.md). The same holds after a recovery by an earlier release, which stored no approval.

**Cost.** A damaged `applied` file stops the node's start. A node that restarts before it has replayed the recovery needs three recovered voters' reports instead of two.

**Tests.** `sim.TestVotersFromBeforeAnAppliedRecoveryElectNoLeader`, `sim.TestNodesWithAnAppliedRecoveryJoinNoEarlierLog`, `sim.TestStoredApprovalsBlockNoRandomRecovery` and
`e2e.TestDisksFromBeforeAnAppliedRecoveryNeedAnotherRecovery`. `sim.TestMachinesFromBeforeARecoverySignNothing` is expected to fail.
