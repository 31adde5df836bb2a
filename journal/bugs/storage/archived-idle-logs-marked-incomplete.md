# Intact logs of idle, archived shards were marked as incomplete

**Found by** a model that tested recovery. It was a regression of the [check for a zeroed end](zeroed-log-end-revives-replaced-entries.md), which the [first correction](intact-logs-marked-incomplete.md) missed.

**Symptom.** An idle shard had archived all stamped entries. A node applied a new leader's empty entry, stopped before it saved its commit index, and rebooted. `approve` then planned a freeze despite three intact voters.

**Cause.** The log had no stamp left, so the check compared 0 with the state's last stamp.

**Fix.** From entry version 3 on, the state counts the entries since the last stamped one. A log without stamps matches if that count reaches back to its base index.

**Rejected, by reading.** Accepting every log without stamps, which misses an empty entry that a stamped one replaced.

**Cost and limits.** One state key while the last entry has no stamp. A state of entry version 2 lacks it.

**Tests.** `node.TestStateMatchesALogWhoseStampsAreArchived`. `node.TestArchivedStampsOfEntryVersion2` is expected to fail.

**Later.** c880c1cc removed `TestArchivedStampsOfEntryVersion2`. e9988cdd fixed the case by replaying the archives (`node.TestUncommittedStateOfEntryVersion2MatchesItsLogBehindLogTime`).
