# A repeated recovery banned the honest newcomer

**Found by** a model that tested the operators' tools.

**How it showed.** Operator 1 forked a shard and was replaced. A disk was lost after `apply`, and the repeated `--ban 1` then hit the newcomer.

**Cause.** A newcomer was spared only while the reports showed a fork and no log of any shard had switched to its epoch.

**Fix.** Only the forked shards' logs count. An approval names the operators that it has spared, and a later one spares them too, unless a replica has proof of a fork in their epoch.

**Cost.** Two optional fields in reports, and one in approvals.

**Tests.** `recovery.TestBanSparesANewcomerThatCannotHaveForked`.
