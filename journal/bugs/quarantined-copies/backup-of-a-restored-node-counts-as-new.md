# The backup of a restored node counted as a new one

A model that tested the operator's tools found it by reading.

**How it showed.** A backup taken before the node had caught up held the old backup's data under a new time, and reset the age that monitoring reads.

**Cause.** Only a rebuilding store was refused.

**Fix.** A store without an anchor is refused too, until the node has been ready, or after `vouch` or `recover apply`.

**Cost.** A node that has lost only its anchor needs one of those first.

**Test.** `node.TestRestoredStoreGivesNoBackupUntilItIsTrusted`.
