# `inspect` on a drained node restores a store that was replaced long ago

- **Found by** a model that tested the [restoration of quarantined data](restart-before-inspect-loses-log.md), which caused it.
- **How it shows:** a node once set its whole store aside, was rebuilt, and is drained later. `inspect` swaps the old store in and removes the anchor. If a recovery lies in between, `approve` says that a healthy shard has forked, and every node must inspect again. No signature was lost or changed.
- **Cause:** `restoreQuarantinedStore` took a store without entries for one that has never received any.
- **Fix:** a finished rebuild lists the existing copies as replaced. A store without a rebuild marker whose logs were all deleted shows the same for release c04f5ebe.
- **Cost:** one small file in `data_dir`, once a copy exists.
- **Test:** `storage.TestRepairOfADrainedNodeRestoresNoReplacedStore`.
