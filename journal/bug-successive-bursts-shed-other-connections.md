# Bursts on 15 connections fill the memory for calls

**Found by** a test of the call budget, which was an expected failure.

**Cause.** Each burst took half of what the earlier ones had left, until a new connection's first payment got 429.

**Fix.** A twelfth of the budget is reserved for the connections that hold less than 16 KiB. It takes several hundred further connections to fill that.

**Cost.** None: the budget's size is the same.

**Test.** `server.TestSuccessiveBurstsOfManyConnectionsShedNoOther`.

**Still open.** Bursts on several hundred connections fill the reserve too. `server.TestBurstsOfAThousandConnectionsShedNoOther` is an expected failure.
