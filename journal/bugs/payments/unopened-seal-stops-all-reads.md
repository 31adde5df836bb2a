# One seal that could not open stopped every read of its shard

**Found by** a model that tested key epochs, together with [its trigger](../key-epochs/replacement-strands-open-seals.md).

**How it showed.** While a few Base seals lacked their third opener, every read of every business in the shard got 503.

**Cause.** A signature is returned before it is recorded, so a read waits for the records of all earlier seals. That wait was one queue for the shard.

**Fix.** A seal that has no record after 250 ms moves to a queue of its business. Only that business's reads, and the platform's usage list, go on waiting, for at most 2 s
and under a bound of their own. Releasing those too would show a returned signature as `signing`. A queue for each business from the start would cost every payment a map lookup.

**Cost.** Sixteen more bytes for each open seal at the leader.

**Test.** `sim.TestSealThatCannotOpenStopsNoReadOfAnotherBusiness`.
