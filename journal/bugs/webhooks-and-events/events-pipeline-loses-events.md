# The documented `events` pipeline lost events

**Found by** a model that followed the manual.

**How it showed.** The reader of `events --cursor-file F | reader` failed once, and 22 of 32 events never reached it.

**Cause.** The cursor advanced once the kernel had taken the write. Waiting until the pipe is empty would not help, because the reader has buffers of its own.

**Fix.** `--cursor-file` refuses a pipe or a socket, and names the two safe ways. The same mistake with a file, in a power loss, is fixed by syncing it before the cursor.

**Cost.** Such pipelines must change. One sync for each page.

**Test.** `cli.TestEventsEndsWhileEventsArrive`.
