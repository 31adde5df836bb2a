# A rebuild stopped a signer that had a damaged old log record

**Found by** a model that tested consensus. It is a regression of [sending a lagging operator's entries](three-voters-cannot-catch-up.md).

**How it showed.** One operator was down, and one bit had flipped in a record that all five had applied. When an empty node started, the record's node exited and set its store aside.
Two voters remained.

**Cause.** A signer read its old log for the checkpoint, exactly when no voter could be spared, and every read error failed the store.

**Fix.** A checkpoint reads with `Log.TryEntries`, whose errors do not fail the store. The signer logs the reason and signs the state alone.
Once a fetch has failed although three operators had signed, the fetcher asks for the state alone until it succeeds.

**Cost.** Such a rebuild takes 2 s longer, and the signers hash their state twice. The damage stays until a read that needs the record, such as archiving, ends the node.

**Tests.** `sim.TestNodeIsRebuiltWhileASignerCannotReadItsOldLog`, `storage.TestOnlyARequiredReadOfADamagedEntryFailsTheStore`, `checkpoint.TestSourcesFallBackToTheStateAlone`.
