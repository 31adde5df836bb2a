# An offline command on an unmounted volume overwrote the anchor

**Found by** a model that tested the operator's tools.

**Symptom.** `vouch` or `recover inspect` ran before the data volume was mounted. Afterwards the intact data was set aside as corrupt.

**Cause.** The commands opened the store as a node does, which creates a missing one, with a new anchor, and sets aside one that does not match.

**Fix.** `storage.OpenMode`. `vouch`, `inspect` and `apply` neither create a store nor set one aside. `init` and `apply --copy-from` do so only if there is no anchor.

**Cost.** An operator that has lost its data removes `anchor_file` before `init` or `apply`. The error says so.

**Test.** `e2e.TestOfflineCommandsKeepTheAnchorOfUnmountedData`.
