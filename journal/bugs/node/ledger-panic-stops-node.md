# A runtime error in one shard's ledger would stop every shard

**Found by** a model that reviewed the code. No entry is known to cause one.

**Cause.** A panic in `Ledger.Apply` counted as a failed disk, which ends the node. All five nodes apply the same entry, and again at each start.

**Fix.** A runtime error there stops that ledger before it can flush, closes the replica, and raises `replica_failed` with the stack. A disk error and any other panic still end the node.

A model that tested consensus saw `/readyz` answer 503 on all five nodes, with "knows no leader". It now names the alarm. The status stays, as for a halted shard:
200 means that every shard can sign.

**What remains.** [Panics outside `Apply`](handler-panic-stops-node.md).

**Cost.** If the error was transient, the replica stays stopped until an operator restarts the node.

**Test.** `sim.TestRuntimeErrorInTheLedgerStopsOnlyItsShard`.
