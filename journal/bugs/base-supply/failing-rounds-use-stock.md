# Rounds that could not finish used up the Base stock

**Found by** a model that tested signing. With two operators down, 50 s without the link between the two followers used up a stock
for 20 minutes: 66,788 rounds for 2,500 payments, and no signature.

**Cause.** The leader started a round although it knew that no three signers reached each other. Its own signer took correlations at
once, and the others abstained. Only rounds after a timeout had a budget, so each payment repeated this until it expired.

**Fix.** No ECDSA round starts without three connected signers. For failures that the leader cannot predict, signers that abstained twice
get one repeated round in 100 ms from each node, until they finish any round.

**Cost.** A backlog resumes up to 140 ms and one round later.

**Test.** `sim.TestSignersThatCannotFinishGetFewRounds`.
