# One host displaced other hosts' clients whose hello was delayed

**Found by** a model that tested admission. It was a regression of the second fix in [strangers-displace-new-connections.md](strangers-displace-new-connections.md).

**Symptom.** A port had room for 240 connections, and one address opened 52 handshakes and 700 silent connections a second.
All 100 clients at other addresses that sent their hello after 220 ms lost their connection.

**Cause.** If the largest group consisted of handshakes, the port closed the oldest connection without one, even if it was its host's only one.

**Fix.** While a quarter of the unauthenticated connections have no handshake, the choice considers only those. The port closes the oldest,
unless its group is below their mean group size, and then the oldest of their largest group. All 100 clients paid.
So did all 200 behind one address, beside silent connections from 1, 50, 250 and 1,000 addresses.

**Cost.** The listener keeps two heaps of groups. An address that holds most of the connections without a handshake now loses them first also if the largest group consists of handshakes.

**Test.** `TestHandshakesDoNotExposeDelayedHellosToAFlood`.
