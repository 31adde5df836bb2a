# `audit replay` succeeded after 2 of 37 events

**Found by** a model that tested roles and audits.

**Cause.** It compared only the common prefix of the archive and the export, and printed no total. Without `--export`, another cluster's manifest made every command a no-op, and also succeeded.

**Fix.** It fails unless the replay reaches the export's last event, and names both counts and the time that it reached. `--accept-prefix` accepts less. A replay in which no command takes effect fails.

**Cost.** A fresh export can be checked in full only after `log_retention`.

**Test.** `e2e.TestAuditReplayOfArchive`.
