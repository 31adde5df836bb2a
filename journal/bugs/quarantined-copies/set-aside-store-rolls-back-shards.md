# Restoring a set-aside store rolled back the other shards

**Found by** a model that tested recovery.

**Symptom.** Three nodes with an incomplete log of one shard started early, and another shard signed. All three restored `set-aside-store-*`, as the manual said, and lost that payment.

**Cause.** Complete logs [keep running](../storage/start-discards-complete-logs.md), but the copy holds all shards.

**Partial fix.** The manual's procedure now puts the copy on a node without data, which loses nothing. The code is unchanged, so three nodes that restore it still lose the payment.

**Rejected, by reading.** Refusing to start with an incomplete log, which stops a node that needs no recovery. Merging two stores was not tried.

**Test.** `storage.TestCopyOfAStartingNodeRollsBackNoCompleteLog` is expected to fail.

**Later.** 5d2f7ab3 removed `TestCopyOfAStartingNodeRollsBackNoCompleteLog`. Its successor is `storage.TestNodeDoesNotStartWithAnIncompleteLog`.
