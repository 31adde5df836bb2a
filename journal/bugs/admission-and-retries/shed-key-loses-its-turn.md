# Three keys with large changes starve a fourth

**Found by** a test of the queue for large bodies, which was an expected failure.

**Cause.** Three turns of 500 ms exceed the 1.5 s that a claim waits. A key whose claim was shed joined the round robin at its end with each retry.

**Fix.** A shed key keeps its position for at least 10 s, so keys are served in the order of their latest turns.

**Cost.** One map entry for each shed key.

**Test.** `intake.TestKeysWithPenaltiesDoNotStarveAnotherOfTheirBusiness`, now with up to eight rivals.
