# After a restore, the anchor accepted the outdated original

A model that tested the operator's tools found it.

**How it showed.** An operator moved `data_dir` aside, ran on a backup, and later moved the original back. Nothing was set aside, and a request ID was signed twice.

**Cause.** The anchor is a store ID and a byte position. The restored store kept its ID, and catching up took fewer bytes than the original's
writes had, so the outdated data had the higher position.

**Fix.** A store that started without an anchor or after a reboot draws a new ID before the anchor proves it. The catalog and the anchor cannot be written
atomically, so the anchor first gets the zero ID, which fits any store and proves none.

**Cost.** Two syncs of the anchor and one save of the catalog when such a node first becomes ready. No format changes.

**Tests.** `storage.TestAnchorRejectsTheOriginalOfARestoredStore` and `TestPowerLossDuringConfirmTrustKeepsTheStore`.
