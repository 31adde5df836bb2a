# The manual let a restore delete the segments of a quarantined replica

**Found by** a model that tested the operator's tools.

**How it showed.** The only survivor's operator replaced `data_dir` with a backup, and kept only `set-aside-*`. `inspect` imported the later, quarantined replica, and `apply --copy-from` failed for a segment that the operator had deleted.

**Cause.** The manual did not say to keep `data_dir/history`.

**Fix.** Its restore replaces only `data_dir/store`, and adds the backup's segments to the existing ones.

**Rejected, by reading.** Preferring the backup if a copy's segments are missing. That would drop payments, although another operator can often supply the segments.

**Test.** None, because no program changed. The finder's run with the kept directory finished.
