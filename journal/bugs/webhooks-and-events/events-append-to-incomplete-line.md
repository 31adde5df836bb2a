# `events` appended a repeated event to an incomplete line

**Found by** a model that tested the clients.

**How it showed.** A full disk ended `events --cursor-file >> FILE` in mid-line. The next run repeated the event on that line, so no valid line ever had it.

**Cause.** The command assumed that its output ends with a newline.

**Fix.** At its start it ends an incomplete last line, which also covers a kill and a power loss. It deletes nothing, because the file may have other writers and readers that follow it.

**Cost.** A reader must skip the incomplete line. If the command may not read its output, each run adds an empty line.

**Test.** `cli.TestRepeatedEventStartsANewLine`.
