# A recovery stalled under a leader without the old entries

**Found by** a model that tested the operator's tools.

**Symptom.** After a restart of the source, a survivor that had once been rebuilt from a checkpoint led, and the empty nodes never caught up.

**Cause.** That survivor was promoted at once, could not send the early entries, and could not commit a checkpoint with two voters.

**Fix.** The source [stays the only voter](recovery-needs-first-joiner.md) until three learners hold its whole log. Of equal logs, the plan prefers one that starts at index 1.

**Cost.** None.

**Tests.** `sim.TestRecoveryFinishesBesideARebuiltSurvivor`, `sim.TestRandomRecoveries`.
