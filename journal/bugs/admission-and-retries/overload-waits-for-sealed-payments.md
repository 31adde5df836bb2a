# A shard with 100,000 sealed payments answered 503 instead of 429

**Found by** a model that tested the fixes, as a lead. In a simulation that withheld the mask shares of 100,000 payments, none of 6,000 further ones got an answer.

**Cause.** The leader confirms each answer from its own state with a read barrier, and a barrier waits until the payments sealed before it are recorded.
So the 429 for that backlog waited for the backlog, and the call timed out.

**Fix.** `overloaded` promises nothing about the state, so it needs no barrier.

**Cost.** A deposed leader can answer 429 from its old state. Reads, and rejections that need a barrier, still wait for the backlog.

**Test.** `sim.TestOverloadedAnswerWaitsForNoSealedPayment`.
