# Copying a shard took quadratic time

**Found by** a model that tested storage.

**How it showed.** A restore took 11 s with 4 million request IDs, and 141 s with 16 million.

**Cause.** Each chunk starts a scan at its cursor, and a scan of hashed keys read every run from its first page.

**Fix.** A scan finds each run's first page by bisection. A restore now took 2.4 s with 4 million keys, and 13.5 s with 40 million.

**Cost.** None.

**Test.** `storage.TestScanOfHashedKeysSeeksToItsLowerBound`.
