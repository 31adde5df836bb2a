# A hung FUSE `archive_dir` leaves a zombie (open)

**Found by** the test of [an earlier fix](archive-outage-stopped-node.md).

**How it shows.** After SIGTERM the node releases its ports and locks, but its process does not end, so a supervisor that waits for it starts no new one.

**Cause.** Linux does not end a thread whose request a FUSE server has taken and not answered.

| Option | Result |
| --- | --- |
| Abandon the call on its own goroutine | Built earlier. It frees the shutdown, and leaves the thread. |
| Make only the check of the directory in a child process | Not built. It would pass the test, which hangs `statfs`, while a hung read or write still leaves the zombie. |
| Move all archive I/O to a child process | Not built. It needs a remote file system behind the archiver, the scrubber, replays and retirements, and the child would become the zombie in the same control group. |

**Remedy.** Abort the mount, or set `archive_dir` to the bucket itself.

**Test.** `e2e.TestNodeIsReplacedWhileItsArchiveMountHangs` is an expected failure.
