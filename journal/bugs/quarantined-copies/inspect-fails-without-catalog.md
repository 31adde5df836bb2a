# `recover inspect` failed on a store without a catalog

**Found by** a model that tested the recovery's fixes.

**Symptom.** On a node that was probably killed in its first start, `inspect` reported corrupt data and advised removing the anchor, which did not exist.

**Cause.** A new store gets its catalog last. The commands that create no store took the unfinished one for damaged data.

**Fix.** For them, a store with neither a catalog nor a segment is no store. Damaged data without an anchor gets advice that can help.

**Cost.** None.

**Test.** `storage.TestStoreWithoutCatalogIsEmptyOnlyWithoutSegments`.
