# Empty and repeated flags were dropped silently

**Found by** a model that tested the admin's commands. `--agent ""` made a permanent wallet without agents, and `export --status A --status B`
wrote only B's rows.

**Cause.** The check for empty flags saw only the final values of string flags.

**Fix.** It now sees every occurrence of every flag, and rejects an empty value, or two different values for a flag that is not a list.
A file's option without the file, and an `--ids-file` without IDs, are errors too.

**Cost.** A wrapper script can no longer override a flag by repeating it.

**Test.** `cli.TestScripts/dropped-flags`.
