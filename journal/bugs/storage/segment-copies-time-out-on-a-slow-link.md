# Behind 10 Mbit/s to its bucket, a node never finished copying its segments

**Found by** a model that tested the request index.

**Symptom.** All objects were written, but none counted as copied, and the reads filled the link without end.

**Cause.** Eight copies shared the link, and each read-back had the timeout of a read that a call waits for: 1 s plus its size at 256 KiB/s.

**Fix.** Reads of whole objects, and writes, get 20 s plus their size at 16 KiB/s. Eight copies then need 1 Mbit/s.

**Cost.** A store that hangs during a write is reported after up to 5 minutes, unless a read meets it first.

**Test.** `node.TestBulkReadsOutlastASlowLink`.
