# A dishonest operator beside a partition multiplies the cap

**Found by** the model that wrote the simulation's attacks. **Open: no fix is possible.**

**How it shows.** The honest operators are split two and two, or are down in turns. The fifth signs with each pair, and each side spends the whole cap and misses the other's
freezes. Two dishonest operators get three sides.

**Why no fix exists.** Take two runs. In the first, operators 4 and 5 are down and operator 1 is honest, so 1, 2 and 3 must sign. In the second, 4 and 5 are cut off and sign
with a copy of operator 1. Operators 2 and 3 receive the same messages in both, so they sign in the second too.

| Alternative | Why not |
| --- | --- |
| A quorum of four | Two operators down would stop signing. Against two dishonest ones it takes all five. |
| A fixed part of the cap for each set of three | Three operators could then not sign a payment that the policy allows. Freezes and request IDs would still fork. |
| An outside witness, such as a chain or trusted hardware | It is a sixth party that every payment must trust and reach. |

**What the argument leaves.** It needs honest operators that cannot hear each other. Package `fork` covers the case in which they can.

**Test.** `sim.TestForkedLogMultipliesCapByAtMostForkCount` is expected to fail on the cap, and requires the bounds of two and three times the cap.

`sim.TestForkedLogSignsARequestIDOnceAndObeysAFreeze` and `sim.TestRestoredBackupsKeepTheBoundOnForks` are expected to fail too.

**Later.** `TestForkedLogMultipliesCapByAtMostForkCount` is now an ordinary test. ed670892 removed `TestForkedLogSignsARequestIDOnceAndObeysAFreeze` and `TestRestoredBackupsKeepTheBoundOnForks`. Their successors are `sim.TestEachForkSignsARequestIDOnceAndObeysItsOwnFreeze` and `sim.TestForgottenForkAddsOneCap`, for an [inherent limit](../../../docs/threat-model.md#a-dishonest-operator).
