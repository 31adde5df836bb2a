# A rebuilt peer forgot that an image had run

**Found by** the model that added [incarnations](bug-original-returns-after-its-image.md), by reading, and reproduced in the simulation.

**How it showed.** An image of node 1 started while node 5 was down, and node 4 was then rebuilt. The image signed a payment with nodes 2 and 3. Its original returned to nodes 4 and 5, and elected a leader that lacked the payment.

**Cause.** A replica learned an incarnation only from its owner's polls, which end once the owner has caught up. A new replica thus started without the numbers that its predecessor had echoed.

**Fix.** A report to a joining replica holds the incarnations of its sender and of the sender's peers, and the joining replica stores the highest.

**Failed attempt.** The sender included its own number before that was durable. After a power loss the number returned with another token, so the replica counted as superseded, and three voters elected nobody (`replica.TestRandomFaultsKeepCommittedEntriesInSlowEnvironments`).

**What remains.** A joining replica may hear only from a leader that never knew the number. A false number in one such report costs an honest replica one start that needs three reports.

**Cost.** Up to 259 bytes in those reports.

**Test.** `sim.TestOriginalElectsNoLeaderAfterThePeerThatKnewItsImageWasRebuilt`.
