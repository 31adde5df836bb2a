# Adding a node filled the old node's disk

**Found by** a model that tested the operator tools.

**How it showed.** With 15% of the disk free and no `archive_dir`, the old node exited with a full disk 16 times in 40 s.

**Cause.** Each leaving replica copied its log into `data_dir`, which frees nothing while another shard shares the segments. A failure of that copy ended the node.

**Fix.** The node measures the archive first, and leaves 5% of the file system free. Otherwise, or if the write fails, it keeps the replica's data, reports the task `leaving_replicas`, and tries again.

**Cost.** A leaving log is read twice. The node cannot take that shard back, and a drain does not finish, until the archive is written.

**Test.** `node.TestLeavingReplicaWaitsForSpaceInTheDataDirectory`.
