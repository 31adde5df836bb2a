# A zeroed log end revived replaced entries

**Found by** a model that tested the [repair of damaged logs](../recovery/recovery-source-with-damaged-log.md).

**Symptom.** A signed payment read `refused` after a recovery, and the source halted.

**Cause.** Without an anchor, zeros look like the log's end. The lost records had replaced uncommitted entries, so the state had the new ones and the log the old ones.

**Fix.** If the state is past the stored commit index, its log time must equal the last stamp up to its index. Otherwise records count as lost.
`inspect` checks this unless the anchor is of this boot, and a starting node if it has no anchor.

**Rejected, by reading.** Comparing hashes, which cover verdicts and so need a replay from index 1. Distrusting every such state: the commit index is saved late, so ordinary backups would lose their logs.

**Cost and limits.** While stamps were behind log time, [intact data failed the check](intact-logs-marked-incomplete.md). It misses a replacement only if clocks that went back give the same millisecond.

**Tests.** `storage.TestZeroedEndRevivesNoReplacedEntry`, `node.TestTimestampsShowWhetherAStateHasAppliedALog`.
