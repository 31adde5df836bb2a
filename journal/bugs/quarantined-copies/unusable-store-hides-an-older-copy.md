# The list of an unusable quarantined store hid the copy that it had replaced

**Found by** a model that tested the operator's tools.

**How it showed.** A node had quarantined and rebuilt a replica, and later quarantined its whole store with two damaged catalogs. Its operator restored an older backup. `inspect` could not use that store, but skipped the replica that it listed as replaced, so a wallet and 50 signatures were lost.

**Cause.** `readReplacedLists` joined the lists of all quarantined stores.

**Fix.** It omits a store whose catalog cannot be read, or whose clone cannot be repaired or lacks a state.

**Limit.** A store with all its states keeps its list, even if damage has left one of its logs shorter than the copy that it replaced.

**Tests.** `storage.TestRepairIgnoresTheListOfAnUnusableStore` and `storage.TestRepairIgnoresTheListOfAStoreWithoutAState`.

**Later.** `storage.TestRepairPrefersAReplacedCopyToATruncatedLog` is an expected failure for that limit. It shows the same in a store that is not quarantined, even before its rebuild has finished. No fix was tried.
