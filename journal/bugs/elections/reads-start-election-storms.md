# Reads and polls start storms of elections

**Found by** a model that tested the node's front and its flow control.

**How it showed.** One restart of a leader with 20,000 waiting payments caused about 20 elections a second that did not end, and another business waited up to 9.4 s. 30,000 concurrent reads of one business caused 318 elections in 15 s. A canceled poll ran to the end of its `wait`.

**Cause.** Every call but a payment got a goroutine on its leader, and was verified singly before any queue. Thousands of runnable goroutines delayed the shards' event loops, so the node lost its shards, and the same calls went to the next leader.

**Fix.**
- Such calls wait in `server.verifier`, where connections take turns and commands have half of the turns. At most half of the cores verify them, in batches. A call that has expired, or whose shard has moved, is dropped unverified, and one that has waited 0.9 s gets 429.
- Each read of a held poll takes a turn of `intake.Reads`, and a hold that a change of leader has ended reads nothing. Holds have a random length, so their renewals spread.
- `/v1/status` and `/v1/cluster` take turns by connection too, so they can get 429.
- A reset stream or a closed connection ends its poll, and a new peer message ends the hold on the leader and on a relay.

**Result.** No payment is late after the restart. Two runs had 0 and 13 elections in their last 10 s, against 198. The reads cause 2 to 9 elections, and waits of up to 0.74 s.

**Cost.** One goroutine switch for each such call, and about 14% more renewals of holds. A pipelined HTTP/1.1 request ends the poll before it, which returns its latest answer. The new message is part of peer protocol 11.

**Tests.** `server.TestForwardedReadsWaitInAFairQueueBeforeTheirVerification`, `server.TestCanceledPollEnds`, `server.TestCallsWithoutAKeyTakeTurns`.
