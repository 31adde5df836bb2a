# A lasting overload shed calls only after they had waited

**Found by** a model that compared tests with their earlier versions. One had required 99% of the 429s on arrival and a p99 of 400 ms, and had been loosened.

**How it showed.** In the model of the intake at three times the capacity, 4 to 17% of the shed calls first waited 0.7 s, and the p99 was 0.61 to 0.83 s.

**Cause.** A business's wait was estimated from the rate of its own backlog, which is unknown for the first 200 ms. Many businesses start a backlog again and again, and each time queued all that they sent meanwhile. The estimate also ignored later calls of the business's other wallets.

**Fix.** Once more than three businesses have waited for 2 s without a break, the estimate is a fair share of the window. Under 0.1% of the shed calls now wait first, and the rate stays at 98% or more.

**Cost.** In such an overload, a business's burst gets its 429s from 200 ms of its share on.

**Still open.** The p99 is 0.34 to 0.57 s. Each business's first call is admitted, so a round of turns can grow after a wait was estimated. Estimating from the product of the wallet's and the business's backlogs, with a limit of 150 ms, still gave up to 0.58 s, and would shed small bursts.

**Tests.** `intake.TestOverloadKeepsTheRateAndEndsAtOnce` requires the 99% again, and 600 ms. `intake.TestSettledOverloadAnswersOrShedsAtOnce` has the 400 ms, and is expected to fail.
