# The backup of a node without replicas failed

A model that tested the operator's tools noticed it.

**How it showed.** `operator backup` failed on a healthy node whose siblings held all voters, as just after `drain --cancel`.

**Cause.** Only a drained node could have an empty backup, because that of a wiped one would supersede its data.

**Fix.** A running node also makes one if it knows that its siblings hold every voter of its operator. A stopped node cannot know that, and still fails. That costs nothing.

**Tests.** `node.TestBackupWithoutReplicasSucceedsIfSiblingsHoldThem`, and `e2e.TestBackupOfANodeWithoutReplicasFails` for the wiped node.
