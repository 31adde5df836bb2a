# A resumed node took its queued statuses as current

**Found by** a model that recorded clients' calls under faults.

**How it showed.** A busy node was paused and cut off. For about a second after its resumption, its cluster time was behind by the pause, with a quorum of clocks. After a pause of 315 s it gave 401 to valid reads.

**Cause.** A peer's time counted from the moment at which its status was read, although that status had waited in a socket.

**Fix.** The status's echo gives its age. Above 5 s, the peer's times continue from its previous status on this node's monotonic clock.
Dropping such a status was rejected: both sides compute the echo from the last status that they took, so they could drop each other's for good. Ignoring the clock would lose the quorum on a congested link.

**Cost.** While a link's round trip exceeds 5 s, a change of that peer's clock is not seen. A shorter pause can still set the time back by its length, for a moment.

**Test.** `peers.TestStatusesThatWereQueuedDuringAPauseDoNotMoveClusterTime`.
