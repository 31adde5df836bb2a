# Bursts on 15 connections fill the memory for calls

**Found by** a test of the call budget, which was an expected failure.

**Cause.** Each burst took half of what the earlier ones had left, until a new connection's first payment got 429.

**Fix.** A twelfth of the budget is reserved for the connections that hold less than 16 KiB. It takes several hundred further connections to fill that.

**Cost.** None: the budget's size is the same.

**Test.** `server.TestSuccessiveBurstsOfManyConnectionsShedNoOther`.

## Several hundred connections

Their bursts filled the reserve too. Each of a node's own connections now has room for one payment and one other call in a separate budget. That holds all 32,768 connections' calls of
an ordinary size, or 7,000 of the largest, and costs up to 128 MiB. A peer gets none of it, because it can name any number of connections. `server.TestBurstsOfAThousandConnectionsShedNoOther` shows it.

**Still open.** One connection gets 429 from 42% of the budget, which is about 30,000 payments (`server.TestOneConnectionMayHoldMostOfAnIdleNodesBacklog`). More would leave a second connection's
burst no room, unless calls were evicted. An evicted call may already be at a leader, so it would get 503 instead of 429.
