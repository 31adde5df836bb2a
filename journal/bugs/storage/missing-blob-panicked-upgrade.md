# An earlier release's data with a missing blob file panicked at every start

**Found by** a model that tested the storage fixes.

**How it showed.** Each start ended with `panic: element has outstanding references`.

**Cause.** The search for the data's cluster read values before the check for missing blob files. Pebble's recovered panic leaked a reference, so closing the database panicked too.

**Fix.** Every read-only inspection checks the blob files first, so the data is set aside and rebuilt.

**Cost.** The first start after the upgrade checks them twice.

**Test.** `storage.TestStoreWithoutClusterIDIsSetAsideIfABlobFileIsDamaged`.
