# Polls of events held the lists' window for a round trip

**Found by** a model that tested the admission fixes. At a round trip of 70 ms, an event reached 2,000 streams of one business in 7.0 to
7.6 s. 6bd499d took 2.8 to 2.9 s.

**Cause.** Each read of events kept one of its business's 86 list slots while it waited for the read barrier: that of a held poll, and in 6bd499d too the first
one of each stream's next call.

**Fix.** A read of events passes the barrier first. It is then admitted, and takes its snapshot from the same replica. With five nodes and the streams on
five cores, the case takes 0.8 s. Fixing only the held polls left 2.9 s.

**Cost.** A second task on the leader's event loop for each read of events.

**Tests.** `server.TestHeldPollOfEventsPassesTheBarrierBeforeAdmission`, `server.TestFirstReadOfEventsPassesTheBarrierBeforeAdmission`.
