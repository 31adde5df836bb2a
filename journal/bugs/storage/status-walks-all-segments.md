# A long history made a healthy node look unreachable

**Found by** a model that tested history segments.

**Symptom.** With 475,000 segments in `data_dir`, `/v1/status` took 3 s, and `cuvane status` called the node unreachable.

**Cause.** The call walked `data_dir` for `disk_bytes` while it held the status cache, every 2 s.

**Fix.** The walk runs in the background, for at most 2% of the time. The call that starts it waits for 100 ms at most.

**Cost.** `disk_bytes` of a large directory is minutes old, and absent until the first walk ends.

**Test.** `node.TestSlowMeasurementOfTheDiskDelaysNoStatus`.
