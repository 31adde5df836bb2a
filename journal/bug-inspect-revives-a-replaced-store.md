# `inspect` on a drained node restores a store that was replaced long ago

- **Found by** a model that tested the [restoration of quarantined data](bug-restart-before-inspect-loses-log.md), which caused it.
- **How it shows:** a node once set its whole store aside, was rebuilt, and is drained later. `inspect` swaps the old store in and removes the anchor. If a recovery lies in between, `approve` says that a healthy shard has forked, and every node must inspect again. No signature was lost or changed.
- **Cause:** `restoreQuarantinedStore` takes a store without entries for one that has never received any.
- **Still open.** No fix was tried. The store needs a record of whether its rebuild has ever finished. The earlier fix stays, because the bug that it ended lost a whole log.
- **Test:** `storage.TestRepairOfADrainedNodeRestoresNoReplacedStore` expects the failure.
