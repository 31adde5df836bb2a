# `approve` could not read the report of many shards

**Found by** a model that tested the operator's tools.

**Symptom.** With 4,096 shards of 32 entries, `approve` rejected the report as too large, so no recovery was possible.

**Cause.** Reports and approvals had the 16 MiB limit of configuration files. They list about 17·ln(N) heads for each log of N entries.

**Fix.** Their limit is 128 KiB for each possible shard, 512 MiB in total.

**Test.** `recovery.TestReportOfManyShardsCanBeReadAndReplaced`.
