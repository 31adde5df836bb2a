# A record above 64 MiB blocked every rebuild

**Found by** a model that tested the ledger.

**How it showed.** After one payment had stored thousands of retractions, no node could fetch that shard, and nothing was logged. `audit verify` had the same limit.

**Cause.** The receiver refused any value above a constant, and a fetcher failed without a reason.

**Fix.** The signed offer states the longest field, so any stored record transfers, and one source still cannot make a receiver buffer more. A source keeps the record that a chunk has cut instead of reading it for each chunk. A failed fetch logs its reason, with the digests if they differ. `audit verify` reads [any such record](../audits/export-fails-at-large-record.md).

**Cost.** One field in the offer, in peer protocol 9.

**Test.** `checkpoint.TestOversizedRecordIsTransferredWithFewReads`, `checkpoint.TestFailureNamesTheNodesOfDifferingDigests`, `audit.TestVerifyReadsTheLineOfARecordAbove64MiB`.
