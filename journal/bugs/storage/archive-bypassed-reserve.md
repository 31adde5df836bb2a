# An `archive_dir` beside `data_dir` could fill their file system

**Found by** a model that tested the storage fixes.

**How it showed.** Adding a node took the old node's free space from 15% to 2%.

**Cause.** Only archives in `data_dir/archive` left 5% free.

**Fix.** Leaving replicas and periodic runs keep that reserve, unless the task `archive_dir` has found the directory on another device. Volumes that share a pool, as on ZFS or Btrfs, count as other devices.

**Cost.** On a shared file system the entries are read twice, and a log whose archive does not fit stays where it is.

**Test.** `node.TestArchiveDirectoryOnTheSameFileSystemKeepsTheReserve`.
