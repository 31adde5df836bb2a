# The clock of a node without replicas expired payments

**Found by** a model that tested time. With two operators down and one spare node 2 minutes behind, 3 of 120 valid payments were refused
as `expired` at once.

**Cause.** An operator's clock was that of the node that had reported last, so the cluster's time alternated ten times a second.

**Fix.** An operator counts with its fastest clock toward the median, and with any of its clocks toward the quorum. It has no more
influence than it had.

**Cost.** None.

**Test.** `peers.TestWrongClockOfASiblingLeavesClusterTime`.
