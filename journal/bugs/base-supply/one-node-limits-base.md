# One node without stock limited all Base payments

**Found by** a model that tested signing. With one operator down, a restart of another cut 300 Base payments a second to 150, with waits
of up to 29 s, although three operators signed them all from stock. The start of a drained node did the same, and with all five up a
restart did it for 2 s.

**Cause.** The limit of 128 running payments applied whenever some operator had to be left out of rounds, not only when no three had
stock. Stock was also judged by operator, and nodes kept their demand for a peer that had given up its replicas.

**Fix.** Nodes report the nodes for which their stock is exhausted. A shard is judged by its voters, and is limited only if no three
that reach each other and can sign have stock. A hedge's cost depends on its own signers. A node that shares no shard has no demand.

**Cost.** The status message changes in peer protocol 9. `exhausted` in a node's status now means that its payments are limited.

**Tests.** `sim.TestCoordinatorAvoidsTheSignerWithoutStock`, `peers.TestStockIsExhaustedOnlyWithoutThreeVotersThatCanUseIt`.
