# A set-aside copy could lack its shard

**Found by** a model that tested storage, by reading the code.

**How it showed.** A shard that was set aside before any other write since the start, as in a recovery, was missing when the copy was opened.

**Cause.** The copy consists of hard links. The shard's deletion went into the empty current segment, which the copy shared.

**Fix.** The copy gets its own empty file for that segment.

**Cost.** None.

**Test.** `storage.TestShardSetAsideRightAfterOpenIsInTheCopy`.
