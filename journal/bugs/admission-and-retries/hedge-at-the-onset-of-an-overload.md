# A hedged call is late at the onset of an overload (open)

**Found by** a model that [measured flow control](../../flow-control.md).

**Cause.** Each copy of a payment has its own wait, and a client can send its last one 800 ms after the first. That copy ends after up to 2.6 s.

**Test.** `intake.TestHedgeAtTheOnsetOfAnOverloadEndsWithinTwoSeconds` is an expected failure.
