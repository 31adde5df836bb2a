# A copy of segments filled `data_dir`

**Found by** a model that tested history segments.

**Symptom.** A node received a replica whose segments exceeded its free space. The next write of its log failed, and so did every later start.

**Cause.** The copy checked no free space.

**Fix.** Before each download to a directory, the copy requires the reserve that checkpoints leave. Otherwise it waits, and the `history` task names the missing
bytes. Deleting a shard's segments after a move was rejected: an operator's nodes may share a bucket, with equal names.

**Cost.** A replica stays `incomplete` until there is space.

**Test.** `history.TestCopyWaitsForFreeSpace`.
