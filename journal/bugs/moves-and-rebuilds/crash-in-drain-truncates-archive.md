# A crash during a drain deleted log entries without archiving them

**Found by** a model that tested the operator's tools. 6bd499d has it too.

**Symptom.** A draining node was killed and restarted. Its archive held 6,559 of 18,114 entries, and `audit replay` failed at the gap.

**Cause.** The restarted replica learned of its successor in the middle of its replay, and only applied entries are archived.

**Fix.** `detectReplacement` removes a replica only once it has applied all committed entries.

**Cost.** Such a drain ends after the replay.

**Test.** `replica.TestReplacedReplicaIsRemovedOnlyAfterItsReplay`.
