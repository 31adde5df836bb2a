# An outage of `archive_dir` stopped more than archiving

**Found by** a model that tested power loss and slow disks.

**How it showed.** A failing directory prevented a start. A hung one stopped key generation, the metrics and the shutdown, while `status` said healthy. The systemd unit also made the manual's path read-only.

**Cause.** The start, each scrape, the shutdown and the shared background workers all waited for that file system, and a task counted as failing only once it returned.

**Fix.** A task checks the directory each second, and the metrics use its result. A task without progress for 5 s is failing, and a shutdown waits 1 s for it. A leaving replica archives on its own goroutine, and into `data_dir` if `archive_dir` fails or hangs for 30 s. One limit remains: Linux does not end a thread that waits for a FUSE server, so the exited process stays a zombie until that server answers. It has released its ports and locks by then.

**Cost.** After an outage, a shard's archives can be in two directories. A shutdown can leave an unfinished `.tmp` file.

**Test.** `e2e.TestNodeStartsAndSignsWithoutItsArchiveDirectory`, `node.TestHungTaskIsReportedAndDoesNotBlockTheShutdown`, `node.TestLeavingReplicaKeepsItsLogWhateverTheArchiveDoes`, `storage.TestHungArchiveBlocksNoOtherDirectory`.
