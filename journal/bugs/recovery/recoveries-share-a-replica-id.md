# Two recoveries from one backup gave their sources one replica ID

**Found by** the model that fixed [the return of an image's original](../rollback-detection/original-returns-after-its-image.md), by reading.

**How it showed.** It was not seen on real processes. Two different logs could vote as one replica.

**Cause.** The new ID derived only from the backup's data.

**Fix.** The ID has a salt from the time of `inspect`. `apply` refuses data without an anchor as the source under an ID that a report with one had named.

**Cost.** None.

**Test.** `sim.TestRecoveriesFromOneBackupHaveDifferentSources` and `sim.TestCopyCannotBeTheSourceUnderItsOriginalsID`.
