# A paused leader committed with an original whose image had deposed it

**Found by** the model that fixed [the votes of a running original](running-original-forgets-its-image.md), by reading, and reproduced in the replica's simulation.

**How it showed.** A follower's image caught up with the leader, which was then paused. The image elected another leader with two operators, and committed entries. The suspended original and the
paused leader resumed beside the fifth operator, and committed other entries at those indexes. One request ID could be signed twice.

**Cause.** Only polls, reports and votes carried [incarnations](original-returns-after-its-image.md). The original acknowledged entries as if its image had never voted.

**Fix.** Each append and heartbeat names the receiver's latest incarnation number, and a disk with a lower one drops it. The original then polls, and recovers as after a start. A leader has the number from the poll
with which the image catches up, or from its election: from the voter itself, or from two other operators' votes. A candidate that two votes show to be superseded does not lead, because it would never poll again.

| Rejected design | Why |
| --- | --- |
| The leader drops the original's acknowledgements. | Followers also commit from each other's acknowledgements, and the fifth operator need not know the image. |
| The original recovers on the leader's word. | One dishonest operator could put all replicas into recovery, and keep them there with false reports. |
| A fence for every number that the leader has stored. | An image that reached only the leader would exclude its original, which needs two reports to recover. |

**Cost.** One byte in each replica message, whose version is now 2. While only one running operator knows of an image, its original takes no entries.

**Tests.** `replica.TestPausedLeaderCountsNoAcknowledgementOfASupersededOriginal`, `TestLeaderThatNeverHeardAnImageFencesItsOriginal` and `TestSupersededOriginalWinsNoElection` failed before the fix, as did
6 of 300 seeds of `TestRandomSwitchesOfMachinesKeepCommittedEntries`, which did not converge. `TestOriginalCatchesUpBesideTheLeaderThatFencesIt` and `TestOneVoterFencesNoOtherReplica` check that no fence excludes a working replica.
