# Two messages from one peer stopped a node

**Found by** a model that reviewed the code against its libraries' contracts.

**How it showed.** A peer sent one append of 7 MB that spanned 70 terms, and then a heartbeat that named its first entry. Each
receiver exited with `read entries [6, 7): log index out of range`.

**Cause.** A replica must know the term of every entry in its log. It kept the last 64 runs of equal terms and 4 MiB of entries in
memory, and read the rest from the disk, whether or not the sync had ended.

**Fix.** A run is dropped only once all its entries are durable. The 32 MiB limit on queued writes bounds the others, and the lookup is a
binary search, so that many runs cost no time. The other reads of the disk stop at the durable index already.

**Cost.** At most a few megabytes for a shard while such a write is pending.

**Tests.** `replica.TestAppendOfManyTermsDoesNotStopReplica`. `replica.TestForgedMessageSequencesDoNotStopReplicas` looks for the same kind of
bug with bursts of forged messages that fit the receiver's log. It found no other in 600 seeds.
