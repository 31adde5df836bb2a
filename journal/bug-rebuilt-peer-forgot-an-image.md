# A rebuilt peer forgot that an image had run

**Found by** the model that added [incarnations](bug-original-returns-after-its-image.md), by reading, and reproduced in the simulation.

**How it showed.** An image of node 1 started while node 5 was down, and node 4 was then rebuilt. The image signed a payment with nodes 2 and 3. Its original returned to nodes 4 and 5, and elected a leader that lacked the payment.

**Cause.** A replica learned an incarnation only from its owner's polls, which end once the owner has caught up. A new replica thus started without the numbers that its predecessor had echoed.

**Fix.** A report to a joining replica holds the incarnations of its sender and of the sender's peers, and the joining replica stores the highest.

**Failed attempt.** The sender included its own number before that was durable. After a power loss the number returned with another token, so the replica counted as superseded, and three voters elected nobody (`replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments`).

**Second fix.** A joining replica could hear only from a leader that never knew the number. It now asks for its promotion only while a majority of the voters report, which includes one of the image's three reporters.
A new leader also [learns the numbers](bug-paused-leader-counts-an-original.md) from its votes.

**What remains.** An image can count the report of a node whose replica has just moved, before that node knows of it. If the image also reaches neither the new node nor the leader, only two of the four other voters have its number.
Two rules would close this together, and were not built. The new voter would mark its votes until three operators or its predecessor had reported after its promotion. The image would discard the report of a voter that another report shows as
replaced. But a removed replica answers no poll, so after a move with two operators down the vote could stay marked, and the shard's next election would wait for a fourth operator.

A false number in one such report costs an honest replica one start that needs three reports.

**Cost.** Up to 259 bytes in those reports. A replica with links to fewer than three voters stays a learner.

**Tests.** `sim.TestOriginalElectsNoLeaderAfterThePeerThatKnewItsImageWasRebuilt` and `replica.TestNewVoterInheritsIncarnationsFromAMajority`.
`replica.TestImageThatHearsOnlyTheOldNodeOfAMoveSupersedesItsOriginal` is an expected failure.
