# Review of early shares

A reviewer who wrote none of [early shares](early-shares.md) tried to break them, with dishonest operators and with crashes. No attack opened a signature that the log had not sealed, and no prediction changed a replica's state. Five flaws concerned objections, waits and CPU time, and all are repaired.

## Flaws

The tests are in `internal/testing/sim`, and failed before their repairs. [Early shares](early-shares.md#what-a-review-found) has the repairs.

| Flaw | Before | Test |
| --- | --- | --- |
| A signer that had applied neither a payment nor its approval abstained early, so its deny rule never objected. | No objection | `TestLaggingObjectorHearsOfAnApprovedPayment` |
| One signer's notice hid another's. | A hedge signed the denied payment. | `TestNoticeOfOneSignerHidesNoNoticeOfAnother` |
| A signer sent a notice, and its share after 550 ms. | 52 of 100 payments took over 400 ms, and none without notices. | `TestSignerOfFalseNoticesIsAvoided` |
| A round was dropped after a notice. | 650 ms for a payment | `TestNoticeDelaysABlockOnlyUntilItsSendersReply` |
| 2,000 sign requests alternated between two entries of 2,000 payments. | 3.3 s on the event loop, against 32 ms for one entry | `ledger.TestEntryIsPredictedOnce` |

Entries of that size are no longer predicted. With 1,000 payments each, the last case now takes 33 ms, against 16.

The first flaw also showed in a replay of random logs. The property test of the prediction drew only new requests, seals and aborts, so it could not find it.

## What held

| Attack or fault | Evidence |
| --- | --- |
| The replacing entry has the same index, time and request, behind a freeze, a denied payee or payments that take the cap. | `sim.TestLeaderCannotSealEarlySharesAfterAnotherCommand` |
| An early round and a later one share a digest. | Only the sealed one opens: `sim.TestLeaderOpensOnlyOneOfAnEarlyAndALaterRound` |
| A forged, stale, rejected or late request, a stranger's key, an expired agent, or a far clock | No early share: `sim/earlychecks_test.go` |
| On Base, one signer predicts a retry and a duplicate, and another has applied them. | No ban and no second round: `sim.TestBaseSignersThatDifferAboutCopiesBanNobody` |
| A request has another digest once it is stored and loaded, so a restarted replica diverges. | None in 2.5 million inputs of `logformat.FuzzStoredPaymentKeepsItsDigest` |
| A prediction leaves sums, lookups or caches changed. | `ledger.TestPredictionsOfRandomLogsChangeNoHeadAndMissNoReservation` predicts up to 8 entries ahead, and replaced ones up to 25 hours later, with evicted segments. Once, that replay also ran on the fixtures' logs in all of the ledger's short tests. |
| Crashes, key epochs, recoveries and mutated messages | 96 seeds of seven random simulations, after the repairs. Their monitors saw only 13 early shares of replaced entries in the three that print their coverage. |
| A data race between the prediction and the workers | None in one run of five nodes with the race detector: 25 s, 2,044 signatures on both chains, a kill and a pause. |
| Upgrades, the audit and the archive's replay | `e2e.TestStoredClusters` and the audit's tests pass. Receipts and the SDKs do not use the digest. |

These rest on reading the code:

- The statement has no wallet key. A wallet gets its address once, a signer predicts only for a wallet that its applied state has, and the mask covers the key batch and the seeds.
- The statement has only the policies' version numbers. A signer takes them from its applied state, so an entry that replaces another cannot give them other contents.
- A signer predicts only under an applied version 6, which no later entry lowers. The two digests have different domains.
- An early round takes its nonce or correlation as any other round does.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| The monitor | **No.** An early share is checked only if a run calls `finishRun`. If its entry was replaced or its request got any problem, nothing checks its mask or the agent's signature. A build whose early shares skipped the signature, the agent's expiry, the timestamp, rejections and `valid_until` passed the short tests of signers, dishonest leaders and predictions. `sim/earlychecks_test.go` fails for each of those. |
| `TestSilentLeaderDelaysNoBasePaymentBeyondTheLimitAtLongRoundTrips` | Yes. The limit is the same, and the bug remains. With the cut at 550 ms, 5 of 8 seeds exceed 2 s at c8d825a9 and none now, because the seal is on its way by then. At 450 ms, 8 did and 4 do. |
| `TestBacklogOfAClientEndsInTimeAfterADistantOperatorReturns` | Yes. The limit is the same, and the bug remains. Six windows took 2.14 s and take 1.96 s. Seven took 2.44 s and take 2.22 s. |
| `TestEarlyBaseRoundSendsNothingBeforeItsEntry` | It allows the leader's own messages before the commit, as early shares must. Followers without the entry still send none. |
| `TestDistantOperatorsSignInFiveOneWayDelays` | Stricter: 5 delays instead of 6. |
| Two tests of objections, with `waitForHeldReply` | Yes. They also wait for the reservation, and assert the same. |
| Two tests of the filter for failed payments, and `servertest` | Yes. They record the log that they relabel with the digests of an earlier version. |
| The samples and pinned digest of `peerproto`, the round trip of open payments, the signer's unit tests, and the fixtures `rogue` and `reference` | Yes. They follow new fields and signatures. |

## Remaining limits

- While a leader ignores a signer's notices, or the signer cannot predict, a hedge can overtake its objection up to half a round trip sooner than at c8d825a9. P1 binds only an objection that has arrived.
- By the code, a signer that disconnects between its notice and the leader's apply still delays that block by 600 ms.
- No stored cluster has an unopened seal of entry version 5. Those of versions 3 and 4 take the same path, and `ledger.TestSealOfEntryVersion5CompletesAfterAnUpgradeAndARestart` writes its state with today's code.
- No test has a dishonest leader of a Base round.
- `logformat.FuzzDecodeCommands` stops after seconds of fuzzing, because its encoder has no case for a rejection. That gap precedes early shares.
