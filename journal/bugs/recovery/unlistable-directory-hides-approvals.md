# Stored approvals in an unlistable directory were ignored

**Found by** a model that tested the fixes of recovery plans.

**Symptom.** Approvals were restored into a root-owned key directory with mode 0711. The next recovery ignored them, and a signed payment read `refused`.

**Cause.** A permission error counted as an empty directory, because the tool cannot have written there. A restore can.

**Fix.** `inspect` and `approve` fail, and name the directory.

**Rejected, by reading.** Numbered file names, which need no listing. Restored and new files would collide, and a removed one would hide its successors.

**Cost.** An operator with such a directory must grant read permission before a recovery.

**Test.** `recovery.TestStoredApprovalsNeedAListableDirectory`.
