# A bucket that was slow at a start hid the applied approval for good

**Found by** a model that tested the operator's tools.

**How it showed.** Three machines from before a recovery started while their buckets took 1.2 s for a request. They signed a request ID again long after the buckets had become fast.

**Cause.** A node tried the download once, for 1 s.

**Fix.** The task `approvals` repeats it until it succeeds, and fails meanwhile. If it reveals a recovery that a replica lacks, the node exits, and its next start has the file. The `recover` commands wait 20 s.

**Rejected design.** Waiting for the bucket at the start. An outage of the buckets would then stop payments after a restart. So the machines can sign until a bucket answers, and the manual asks for the copied file in every case.

**Cost.** `status` is degraded while a node has not reached its bucket since its start.

**Tests.** `e2e.TestNodeStopsWhenHistoryURLRevealsARecovery`.
