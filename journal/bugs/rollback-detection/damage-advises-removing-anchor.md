# Offline commands advised removing the anchor of damaged data

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** For a missing or damaged file, `inspect` advised removing `anchor_file` if the data was a backup. That repairs nothing, and data without its anchor no longer counts as a voter.

**Cause.** Damage and a mismatch with the anchor were the same error.

**Fix.** Only a mismatch gets that advice.

**Cost.** None.

**Tests.** `storage.TestOpenAdvisesRemovingTheAnchorOnlyForAMismatch`.
