# A runtime error in one shard's handlers would stop every shard

A model that reviewed the code found it. No input is known to cause one.

**Cause.** Only `Ledger.Apply` and the Raft replica recovered. An error in the coordinator, a signer's checks or a read ended the process, and one that
follows from the shard's state would do so at every operator and each start.

**Fix.** The event loop stops that replica as after [an error in the ledger](ledger-panic-stops-node.md), and fails the waiting calls.

**Still open.** A panic in a worker that all shards share, such as the one that computes signature shares, ends the node. Its nonces and correlations cannot be trusted afterwards.

**Cost.** After a transient error the replica stays stopped until the node restarts. Before, the supervisor restarted the node.

**Test.** `sim.TestRuntimeErrorOutsideTheLedgerStopsOnlyItsReplica`.
