# A rebuild filled the disk, and the node then failed at every start

**Found by** a model that tested consensus. It is a regression of [sending a lagging operator's entries](three-voters-cannot-catch-up.md).

**How it showed.** One operator was down for 40,000 payments in one shard. Another's disk, a quarter of it free, was replaced by one of the same size. The node exited 13 times in 30 s.

**Cause.** The checkpoint included any amount of log, which the node stored twice. A start removed `incoming/` only after it had opened the state, which writes.

**Fix.** Each signer measures the entries, and signs the state alone if they exceed 1 MiB. Equal logs give equal decisions, so that takes no second attempt.
A start removes `incoming/` before its first write.

**Not used.** A bound from the free space would let the first shards take what the later ones need. One from the state's size needs a second pass over the state.
A later review kept the bound, by argument alone. Any larger one lets the entries fill a disk on which the state fits, after only two faults, and prolongs a rebuild while only three
voters remain. The stall that it would avoid needs an outage, two rebuilds or moves, and two more outages, and ends when a fourth operator starts.

**Cost.** The entries help only an operator that lacks about 2,000 payments or fewer in the shard. They add up to 1 MiB for each shard to a rebuild, and as much again while it
is installed. The free space is not checked for that, and what an interrupted installation has copied stays in the segments until they are archived.

**Tests.** `checkpoint.TestSourcesFallBackToTheStateAlone`, `storage.TestOpenRemovesAnInterruptedInstallationBeforeItWrites`.
