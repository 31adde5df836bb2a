# One missing segment blocked a recovery

**Found by** the simulation, in seeds 4000473 and 4001581 of `TestRandomRecoveries`.

**How it showed.** A source that was still copying one shard's segments could supply no shard at all. If it was that shard's source, nobody could import it, although another node had the segments. The error said "damaged or forged".

**Cause.** `apply` ended at the first unreadable segment, and read segments from one directory. `approve` chose sources by their logs alone.

**Fix.** A shard with an unreadable segment is skipped, the others are imported, and the command then fails with that segment's name. Reports count the missing segments, and `approve` names the nodes that may have them. `--copy-from` is repeatable: each shard comes from the first usable copy, and each segment from any copy or the node's own `history_url`.

**Rejected.** Choosing a source that has all segments: its log may be shorter, which loses payments.

**Cost.** `inspect` lists `history_url` for each shard. Reports have two optional fields more.

**Tests.** `sim.TestMissingSegmentOfOneShardBlocksNoOther` and `sim.TestCopiesSupplyEachOthersSegments` script the two cases. `sim.TestRecoveryFromSourcesThatLackSegments` keeps both seeds, but later changes of timing have removed their missing segments.
