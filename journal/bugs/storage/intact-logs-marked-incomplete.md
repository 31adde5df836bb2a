# Intact logs were marked as incomplete after a clock correction

**Found by** a model that tested recovery. It was a regression of the [check for a zeroed end](zeroed-log-end-revives-replaced-entries.md).

**Symptom.** Nodes stopped while their stamps were behind log time, and rebooted. `approve` then froze all shards despite three intact voters.

**Cause.** The check compared the log's last stamp with log time, which is the highest stamp.

**Fix.** From entry version 3 on, the state holds the difference, so the check compares stamp with stamp.

**Rejected, by reading.** Skipping the check if there is an anchor, which a power loss can leave stale. Accepting any earlier stamp, which is what a replaced entry has.

**Cost and limits.** One state key while the two differ. A state of entry version 2 lacks it, and matches if the log has committed all its entries, as after any stop or 100 ms without a write.

**Tests.** `node.TestTimestampsBehindLogTimeShowWhetherAStateHasAppliedALog`. `node.TestCommittedStateOfEntryVersion2MatchesItsLogBehindLogTime`.

**Uncommitted entries of version 2.** The stored hashes are truncated and cover verdicts, so only a replay from index 1 can compare such a state with its log. If the stamps differ, `inspect` now replays the archives and the log into a temporary state, and compares its hash and log time. That takes the time of the whole log and the state's size in free space. Without the archives or the space, the log still counts as incomplete, which is the safe side. The test is `node.TestUncommittedStateOfEntryVersion2MatchesItsLogBehindLogTime`.
