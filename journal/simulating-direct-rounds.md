# Simulating direct rounds

[The model](direct-rounds.md) checks the rules of direct rounds. This entry is about checking the product against them in `testing/sim`.

## The monitor

A check that calls the product's own code repeats its mistakes, so the monitor works from the rules and from what crosses a network or a disk.

| File | Input | Checks |
| --- | --- | --- |
| `pins.go` | Each committed entry's commands | Each change of a pin is one that those commands justify. |
| `votes.go` | Each sync and each sent message of an honest replica | A fast share follows a durable vote, and no replica both releases one and signs the Void. Votes outlast restarts and moves. |

The monitor also adds the dishonest operators' secrets to all shares sent, and counts whatever they can open as a signature. The earlier checks of one signature for a request, of totals and of receipts then apply to it.

## Two passes

Ordinary rounds remain in use, and switching direct rounds on would have left most of their paths to a few tests. A copy of each script was rejected. `TestMain` instead runs all tests twice, and a script that concerns one kind of round skips the other pass. The race run has only the direct pass, in which a voided payment still gets an ordinary round.

The race detector also instrumented other modules' arithmetic. Without that, one Base scenario takes 3.2 instead of 13.8 CPU seconds, and four on Solana 7.8 instead of 9.2. `.ci/run race-simulation` has the flags.

## Random runs

The earlier faults rarely met an undecided round, which lasts two one-way delays. The new runs drop replies, fast shares and reports to prolong one, and inject the next fault when the reference has it. Dishonest operators falsify reports, vote twice, and lead with random commands.

These seeds ran with direct rounds, on six commits between their first use and their completion. The aim of 2,000 for each test was not reached.

| Test | Seeds | Failures |
| --- | --- | --- |
| `TestRandomFaultsOfDirectRounds` | 800 | 3 waits of 2.02 to 2.28 s |
| `TestRandomDishonestVotersGetNoSecondSignature` | 800 | 2 stale reads |
| `TestRandomFalseReportsFailNoPayment` | 600 | 1 wait of 2.26 s |
| `TestRandomCommandsOfADishonestLeaderGiveNoSecondSignature` | 400 | |
| `TestRandomRecoveriesOfDirectRounds` | 300 | |
| `TestForkedRoundOpensOrIsVoid` | 300 | 1 error of the script |
| `TestRandomLongOutagesOfDirectRounds` | 100 | |
| `TestRandomFaults` | 500 | 1 error of the monitor |
| 13 other random tests | 2,012 | |

They had 180,653 pins, 8,732 Voids by four, 5,045 by three, 33,662 direct seals, and 12,195 faults during an undecided round.

The monitor's error was in its check that each early share has a reservation, which excuses retries. It knew no retry of a refusal: a cap refused a request 25 ms before midnight, and a signer expected its copy in the next entry to fit the new day. That share opens nothing.

## A test for each flaw

Each test failed with a mutant of its guard. For the rows with a mark, the mutant is a marker in the product's source, which CI runs. The others were applied once.

| Flaw | Test | Marker |
| --- | --- | --- |
| 1 | `TestMaskOfADirectRoundOpensOnePosition` | yes |
| 2 | `TestRepeatedFirstExchangeGivesNoSecondShare` | |
| 3 | `TestPinnedPaymentWithoutVotesOutlastsAnOutage` | yes |
| 4 | `TestLeaderCannotPinASecondEvaluation` | |
| 5 | `TestVoidedPaymentCountsOnceInTheRate` | |
| 6 | `TestPromotionWaitsForTheVoid` | yes |
| 7, 24 | `TestInventedSumIsNotSealed` | yes |
| 8 | `TestPinnedPaymentHasNoReceipt` | |
| 9, 18 | `TestRecoveryOpensNoVoteThatTheListLacks` | |
| 10, 11 | `TestVoidedPaymentKeepsItsReservationAcrossMidnight` | |
| 12 | `TestLeaderCannotSpendThePreviousDaysCap` | |
| 13 | `TestSignerOfTheSecondRoundHoldsItsObjectionBack` | yes |
| 14 | `TestMovedVoterStillBlocksAVoid` | yes |
| 15 | `TestVoteOutlastsARecordWithoutADurableCommitIndex` | |
| 16 | `TestVoterWithTheRecordBlocksAVoidOnAnotherFork` | |
| 17 | `TestHeardSumsReachTheLeader` | yes |
| 19 | `TestLearnersBlockNoVoid` | |
| 20 | `TestLateRecordCountsOnTheDayOfItsAnswer` | yes |
| 21 | `TestRotationPassesOnAPinnedAmount`, `TestLeaderCannotRotateAKeyAroundItsPin` | yes |
| 22 | `TestAgentThatExpiresInAnOutageIsRefusedUncounted`, `TestLeaderCannotPinThePaymentOfAnExpiringAgent` | |
| 23 | `TestSealOfTwoReportsHasTheHonestSum` | |
| 25 | `TestUnnamedOperatorCannotFailAVoidedPayment`, `TestLeaderCannotAbortAPinInAnUnnamedOperatorsName` | yes |
| 26 | `TestMovedVotersPreventTheFailureOfAReturnedSignature` | yes |
| 27 | `TestRecoveryReturnsAListedSignatureWithoutARecord` | |
| 28 | `TestRecoveryWithoutAFreezeKeepsAnUnrecordedSignature` | |
| 29 | `TestVoidedPaymentIsSignedAfterAChangeOfPolicy` | |

Two mutants survive a test that was meant for them. For flaw 2, a nonce that is not erased is caught, but a deterministic token only by the tests of `dkls`. For flaw 4, an honest leader never proposes the second pin, so only the test with a dishonest leader reaches the ledger's guard.

## Findings

| Finding | Outcome |
| --- | --- |
| The timer for missing fast shares fired in healthy clusters, sealed their rounds, and paused direct rounds. | Fixed; `TestHealthyClusterSealsNoDirectRound` |
| A pinned payment whose bytes expired in an outage was signed. | Fixed |
| A read showed `signing` after a vote had opened the signature. | Fixed; `TestReadShowsASignatureThatAVoteHasOpened` |
| A pinned payment whose signer fails needs a `Close` and a Void before its next round. After a failover, that can exceed the 2 s of P5. | Fixed for one bad link. It remains after two changes of leader in a row, which is a [known issue](../docs/known-issues.md#calls-are-late). |
