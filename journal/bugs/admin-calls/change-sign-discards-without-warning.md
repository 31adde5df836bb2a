# `change sign` discarded a pending edit without a warning

**Found by** a model that tested the console's screens, and compared the command line with them.

**How it showed.** Of two pending edits of one policy, signing one ended the other. Only the console said so beforehand.

**Cause.** The command did not read the other pending changes.

**Fix.** It names each one that the change would discard, before it asks. The console uses the same rule.

**Cost.** It reads all pending changes.

**Test.** The script of `cli` with two competing edits.
