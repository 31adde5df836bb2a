# One slow clock stopped log time

**Found by** a model that tested time. With one clock 4 minutes behind and two operators down, an agent paid 50 s after its expiry, and a
rate limit refused a payment after 70 quiet seconds. It was already known that payments could expire when log time caught up.

**Cause.** The cluster's time was that of the third-fastest connected clock, so each disconnect could move it back, and each return forward.

**Fix.** The connected clocks bound the median of all five from both sides. Within those bounds a node keeps the time that it had, by its
monotonic clock. After a restart it takes the time that two other operators report. When the time does step forward by more than 5 s,
the leader first finishes the unsealed payments at the old time, for up to 1.5 s.

**Rejected.** The median of the connected clocks would let two fast ones start the next day's budget. Slewing a step would leave half a minute
in which a new leader stamps all of it at once.

**Still open.** Three operators that all start without the other two have no earlier time. One slow clock then looks exactly like two fast
ones, and they follow it until a fourth connects or it is corrected.

**Cost.** A field of the status message in peer protocol 9. While an operator is down, two dishonest ones can advance the time by up
to 5 minutes, as a dishonest leader always could.

**Tests.** `sim.TestSlowClockAmongThreeLeavesLogTime`, `sim.TestCorrectedClockExpiresNoPayment`, `peers.TestTwoWrongClocksAndAnyDisconnectsLeaveClusterTime`.
