# A rebuilt peer forgot that an image had run

**Found by** the model that added [incarnations](original-returns-after-its-image.md), by reading, and reproduced in the simulation.

**How it showed.** An image of node 1 started while node 5 was down, and node 4 was then rebuilt. The image signed a payment with nodes 2 and 3. Its original returned to nodes 4 and 5, and elected a leader that lacked the payment.

**Cause.** A replica learned an incarnation only from its owner's polls, which end once the owner has caught up. A new replica thus started without the numbers that its predecessor had echoed.

**Fix.** A report to a joining replica holds the incarnations of its sender and of the sender's peers, and the joining replica stores the highest.

**Failed attempt.** The sender included its own number before that was durable. After a power loss the number returned with another token, so the replica counted as superseded, and three voters elected nobody (`replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments`).

**Second fix.** A joining replica could hear only from a leader that never knew the number. It now asks for its promotion only while a majority of the voters report, which includes one of the image's three reporters.
A new leader also [learns the numbers](paused-leader-counts-an-original.md) from its votes.

**Third fix.** An image's membership can still name the old node of a move, which may answer polls before it knows of its replacement. A replica whose disk is unproven now discards the report of a voter that another report shows as replaced.

**What remains.** An image can start between a new voter's request for its promotion and the end of that promotion. If it hears the old node, but neither the new one nor the leader, only two of the four other voters have its number.

**Failed attempt.** The new voter's vote stayed marked until its predecessor, or three other operators, had reported after applying the promotion. The predecessor sent that report unasked, because it is soon removed. That closed the
gap, and stalled shards without any image: if the report was lost and two other operators then lost their disks, nobody was ever elected. Seeds 4 and 5 of `replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments` showed it, and at least 3 of
1,000 further runs. To keep the predecessor longer does not help once its machine is gone. The stall takes only ordinary faults, so the change was dropped.

**Untried lead.** The leader could store two other voters' incarnations after they have applied the joint configuration, and only then end it, while an unproven replica discards the report of an outgoing voter.
That needs a new exchange in each move, and a rebooted replica would stay out if the new node and another operator are down.

A false number in one such report costs an honest replica one start that needs three reports.

**Cost.** Up to 259 bytes in those reports. A replica with links to fewer than three voters stays a learner.

**Tests.** `sim.TestOriginalElectsNoLeaderAfterThePeerThatKnewItsImageWasRebuilt`, `replica.TestNewVoterInheritsIncarnationsFromAMajority` and `TestImageCountsNoReportOfAReplacedVoter`.
`TestVoterThatMissedAnImageDuringItsPromotionElectsNoLeader` is an expected failure.
