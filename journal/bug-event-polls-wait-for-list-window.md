# Polls of events held the lists' window for a round trip

**Found by** a model that tested the admission fixes. At a round trip of 70 ms, an event reached 2,000 streams of one business in 7.0 to
7.6 s. 6bd499d took 2.8 to 2.9 s.

**Cause.** Each read of a held poll kept one of its business's 86 list slots while it waited for the read barrier.

**Fix.** The poll passes the barrier first. It is then admitted, and takes its snapshot from the same replica. The case takes 2.9 s again,
with five nodes and the streams on five cores.

**Cost.** A second task on the leader's event loop for each read of a held poll.

**Test.** `server.TestHeldPollOfEventsPassesTheBarrierBeforeAdmission`.
