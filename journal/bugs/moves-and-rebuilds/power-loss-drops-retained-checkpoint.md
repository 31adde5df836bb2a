# A power loss after a rebuild dropped the retained checkpoint

**Found by** a model that recorded clients' calls under faults.

**How it showed.** One operator was down while two were rebuilt, and both lost power within about 30 s. When the first later returned to only those two, it could not fetch a checkpoint,
and the shard signed nothing until a fourth operator started.

**Cause.** A download's files are not synced, because a lost download is only repeated. The [retained checkpoint](rebuilt-nodes-discard-their-checkpoints.md) was those files, renamed, and nothing repeats it.

**Fix.** `Retain` syncs the files and both directories, before the installation. A failure is logged.

**Cost.** One sync for each chunk, in a background task, and only while another operator lags.

**Not covered.** A retained checkpoint that is damaged later, or removed for lack of space, is not downloaded again. The known issue of operators that lack the log has those cases.

**Test.** `storage.TestRetainedSpoolOutlastsAPowerLoss`.
