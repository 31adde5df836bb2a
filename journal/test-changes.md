# Independent check of three changed fault tests

A replaced fault test must be as strict as the old one, and someone who did not write the change must check that.
These verdicts come from reading the code. No test was run for them.

| Change | Verdict |
| --- | --- |
| Cluster simulation (669ab8d, 03e8237) | Accepted. Stricter on P1 to P5, but one bound on catch-up time is looser. |
| Replica simulation's read check (8313f80) | Accepted. Weaker on seeds with broadcast, and still sufficient for what clients are promised. |
| Commit inference (`replica/peerack.go`) | No safety fault found. |
| Ceremony test (8849fcc) | Accepted. Stricter. |

## Cluster simulation

- **Minority faults: stricter.** They record no outage, so P5 holds throughout. The 6 s of continuous faults of 08caf87 are back.
  They now follow the bursts, so they start from a cluster that has already had faults.
- **Answers before a disk failure: stricter.** The old condition dropped every answer in flight. The new one drops only those made at or
  after the time of the failing pass. Those remain unchecked against P3.
- **End of an outage: stricter on P5.** With three healed operators the condition is the same. With five, the exemption ends sooner.
  **This also removed an assertion:** that all five catch up within 10 s of being healed. The last two are now bounded only by
  `healAll`, which starts its own timeout later. No promise covers that time, so the trade is right, but it does not only add strictness.
- `CheckCaughtUp` (975b7ba) is the former `IsReady` under a new name, so convergence requires what it did.

## The read check

With broadcast, a follower can apply an entry before the leader knows of its commit, so the old bound is false by design. The new bound,
the highest index that any leader has applied, is the one that clients need, because only a leader's coordinator answers them.
It still detects a deposed leader's read index and a new leader's premature one, if they omit an entry that a leader has applied.
Two seeds in five keep the old bound. The checks that replicas apply the same entries and that acknowledgements are durable
are unchanged, and the latter now covers the copies.

It is looser than necessary in one case: a leader has committed an entry and told its followers, but has not applied it because its own
disk is slow. A bound of the highest commit index of any leader would cover that too. No client has an answer from such an entry.

## Commit inference

**A follower commits nothing that Raft's rule would not.** It needs an entry of the current term on its own disk, and three distinct
voters, matched by replica ID, that hold it durably in that term. The entry's term proves that the log matches the leader's up to it.

- A truncation lowers `durableIndex` before `inferCommit` runs in the same pass.
- A delayed acknowledgement stays valid: its sender accepted the entry before any vote in a later term.
- An acknowledgement from a voter that was rolled back afterwards can equally reach a leader. In both cases the replica that commits
  holds the entry when it applies it, so the recovery rules face the same situation.
- Inference stops at an unapplied membership entry, in a joint configuration, and with fewer than five voters.

The leader may crash without ever learning of the commit. Every later leader still holds the entry, which is what I3 needs.

**No signature or linearizable answer can be contradicted by a later read.**

- A follower sends its mask share only to the leader. The coordinator stores an early share, but opens only in `phaseSealed`, after
  its own replica has applied the seal. The read index therefore covers the seal, and the barrier waits for the record.
- An early round's shares are masked, and are used only after the leader has applied the reservation.
- A deposed leader's coordinator cannot answer from an inferred entry. Inference needs a durable entry of the new term, which takes a
  second pass, and `member.advance` stops the coordinator after the first.
- A new leader serves nothing until it has applied an entry of its own term, which follows every inferred commit.

**Two reads use the local replica.** `checkRole` only selects an admission gate. `audit/attestation` signs a head that the caller supplies,
and only if it is a prefix of the committed events, so the attestation stays true. Its role check is not linearizable, however. A lagging
follower accepts a removed admin, as it did before. With inference, a follower can also return 403 for a removal that the leader's next read
does not show yet. `docs/api.md` says "Reads are linearizable" and should name this exception.

## Ceremony

The old test required that a failed bootstrap leaves no usable seeds, that the error names `--skip-peers`, and that `--skip-peers` completes
the run with exactly one successful bootstrap. Its scenario cannot occur in the new order, and each assertion has a successor:

- `TestFailedBootstrapCanBeRepeated` requires neither seeds nor pending seeds after the failure, the original error, and a complete cluster after a second run.
- `TestPendingSeedsAreCompletedWithoutAnotherBootstrap` requires the hint and the completion. Through `checkCreated` it also requires that
  `--skip-peers` does not bootstrap again. The old order would give a count of 2.

The second test writes its pending key file by hand, so no test of the two reaches that state through an interruption. Neither they nor the old test
cover a crash directly after the bootstrap. `node.Bootstrap` skips a shard that already has metadata, so a second call is harmless.

# Independent check of six more changed tests

The verdicts come from reading each change since 068bbbc. Three tests were weaker, and were repaired or supplemented.

| Test | Verdict |
| --- | --- |
| `storage.TestAppendOrder` | As strict. Segments now use `WriteAt` like the anchor, so the path tells them apart. The expected order is unchanged. |
| `storage`'s "truncated segment" | As strict about truncation: it still cuts into the last record. See below for what padding hides. |
| `server.TestSizeLimits` | Its assertions are unchanged, but the longer timeout for a policy's `PUT` applied to every test and build of the package. It now applies only with the race detector. Without it, the test passed 8 of 8 runs on two cores. |
| `client.TestHedgesPastHungNodesAndAvoidsThem` | As strict: three copies of one signature, one payment, and a next call that avoids both hung nodes. |
| `node.TestBlockedTasksDoNotHoldUpTheirStage` | It was weaker: the test itself called `ScheduleWork`, so it passed without the call in `runTicks` that a node depends on. It now uses `runTicks`, and fails without that call. |
| `solana.TestCacheIsBounded` (removed with its cache) | `ledger.TestCachedAccountsEqualDerivedOnes` checks the new cache's bound, and also its values and its hits. |

**Padding hides lost appends from the size check.** If a disk loses appends that it reported as synced, and the catalog already covers
them, the segment keeps its size. A read then finds the damage, as it finds a flipped bit, where `Open` used to find a short file.
`TestRecordsThatRevertedToPaddingAreFound` checks that. `TestTornAppendIsAtomicAndKeepsEarlierRecords` checks power losses that keep any
subset of an append's 512-byte sectors. Like writes through the page cache, the log assumes that a power loss leaves each sector either old or new.

**A blocked task costs more than it did.** On a node with no other input, the tasks behind it wait for the next tick, up to 20 ms.
The former timer took 10 ms.

The new account tests found one latent fault. For a wallet without an address and an intent without a chain, `makeTransfer` cached the
account of the zero address for good. Each of its callers rejects that input first, so no ledger could reach it.

# Independent check of two changes to the cluster simulation

Both came with 36bc593. The verdicts are model-labelled, and come from reading the change and running the fork tests, which pass.

| Change | Verdict |
| --- | --- |
| A new link replaces one to a clone with the same node ID | As strict. It removes only a state that the transport cannot reach. |
| `hasConverged` checks for a leader itself | As strict, and stricter about staleness. |

**Links.** `Transport.runLink` ends a lane's previous link before it announces the next, and the simulation now reports the two events in that
order too. Only `fork_test.go` creates two nodes with one ID, so the random runs are unaffected. No existing assertion in that file changed, and
the forks still occur: the tests require the exact multiple of the cap, and the alarms. No test lets a node reach two clones at once, before or after.

**Convergence.** `CheckCaughtUp` used to require a leader for each hosted replica. It now accepts one that was current within the last second, so
`hasConverged` alone would have become weaker. Its new `Leader == 0` test restores the condition. It also inherits two new ones: no replica
is stale, and two other operators respond. The timeout is unchanged. The new test skips an honest sibling of a dishonest node, which the
old one covered. That node must still be trusted and current, and its applied index was never compared.

# Independent check of the tests that fair queuing changed

The verdicts are model-labelled, and come from reading the changes and running the tests.

| Test | Verdict |
| --- | --- |
| `TestSizeLimits` | As strict. Each encoding has its own cluster, so that one large edit does not wait for the other. |
| `TestRejectionsAreBounded` | As strict. The count is still exact, and is lower because one business may now hold only half of the table. |
| `TestBusinessAndShardBoundPendingPayments` | Exact for the new rule, which is weaker by design: each business may hold 100 payments beyond the shard's limit. |
| `TestRandomCallsRespectTheWindowAndLeaveNoState` | As strict. A window of 39 instead of 40 removes a rounding error from the tenant's bound. |
| `TestOverloadKeepsTheRateAndEndsAtOnce` | **Weaker.** 75% of the shed calls must be answered at once, not 99%, because waiting calls are now shed too. The others had no bound, and now have one of 200 ms. |

# Independent check of the tests that changed after c04f5ebe

A model that did not write the changes read the diff of every test, checker and fixture that c04f5ebe had. No file in `workloads` changed.
Changes that are not listed only follow a new signature, send a newly required field or flag, add assertions, or turn an expected failure into a plain test.

## Weaker, and now supplemented

The system passed each of these tests without a change. The last three rows change checkers, and each new case fails with the earlier checker.

| Change | What it lost | Now |
| --- | --- | --- |
| `ledger.TestFreezeAll` runs at entry version 4. | A forged or repeated `FreezeAll` at the current version | `TestApprovedFreezeAllNeedsItsOperatorsSignatureAndANewApproval`. Writing it exposed [a source that omits the freeze](bugs/recovery/recovery-source-omits-the-freeze.md). |
| The simulation's client retries after a full disk. | Any check of what a client gets | `server.TestDiskErrorOfTheLeaderIsRetryable`: 503 with `Retry-After`, at the leader and at a follower. The error is injected at the server's backend. |
| `sim.TestShardServesAfterAStartWithClocksAhead` keeps the clocks wrong for a minute. | The case of 3 s | `TestShardServesAfterAShortStartWithClocksAhead` |
| `ledger.TestLedgerMatchesModel` lifts no freeze in the entry that starts it. | That sequence | `TestUnfreezeInTheEntryOfItsFreeze`, with and without the ID |
| `ledger.TestStolenKeyCannotVoidItsRemoval` uses new withdrawal IDs. | A repeated vote | `TestRepeatedWithdrawalVoteCannotVoidARemoval` |
| The property test of rotations moved to `ComputeExactRotation`. | All coverage of that property for version 4 | `policy.TestRandomRotationsCountEveryPayment` is back, with its seeds. |
| `e2e.TestStatusCommand` expects "unknown" from a stopped node. | Exit code 3 with `--config` | It also asks a running node during the outage. |
| A node quarantines a store of unknown origin, and its test follows. | The refusal by `init` | `storage.TestInitRefusesAnArchivedBackupOfUnknownOrigin` |
| The black-box checker accepts 409 for a repeated approval. | The 409 is right. But no second approval of one key took effect any more, so a double count would pass. Two approvals could also excuse each other's 409. | The recorder adds an approval with `previous`. Only an approval that may have taken effect excuses a 409. |
| The history checker's 403 (a293adcf) | The allowance for intervals was already gone. But a role that was missing at a payment's first call still excused every later call. | Only the time since that call's signature counts. |
| The history checker's rate limit (0c9adad3) | No reservation counted if it overlapped an outage, and some simulations declare one for the whole run. | That holds only for a payment that was open long enough to be interrupted. The check of seals never changed. |

## Accepted

| Change | Reason |
| --- | --- |
| `healAll` | Its deadline equals the one before 4997852. |
| `repeatRecoveryTool` | Stricter: it fails unless `approve` asks for a second `inspect` exactly when the reports show the need. |
| The benchmark's editor waits for a freeze's answer. | No client can name the ID earlier. The schedule is unchanged, and the wait counts in `edit_latency_ms`. `ledger.TestPipelinedEditLiftsNoFreeze` has the old sequence. |
| Tests remove the log's mirrors before they damage it. | The assertions are unchanged, and would otherwise not be reached. `TestDamagedTailAfterAPowerLossCostsNothing` has the same damage beside a mirror. |
| The generator gives up after 60 s, not 35 (7b1053ee). | The checker reports any wait of over 2 s outside an outage, whatever that timeout. Only the count `unanswered` is not comparable with earlier runs. |
| The black-box checker accepts a 400 for a duplicate (0c9adad3). | It requires another payment with the same bytes, as it did for the refusal. |
| `ledger.TestRandomRecoveriesLeaveAnImportableState` draws more values. | Its seeds give other histories, but every earlier kind of line remains, and the check is stricter. |
| The ledger's model, and `TestRetractionVoidsEveryEarlierApproval`, `TestBytesThatExpireInTransitKeepANewRequestID`, `TestBusyRevokedAgentKeepsGettingForbidden` and `TestLoweredLineLeavesOtherPaymentsCounted` | Each is as exact as before, for an outcome that a fix changed. The model no longer covers version 4. |
| `sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock` | It required that one fast clock among five abstains, which was [a bug](bugs/clocks/fast-clock-stops-an-unexpired-agent.md). Both safe cases remain: operators that never agreed, and a leader that holds log time back. |
| A `failed` payment needs a receipt in the SDKs' tests. | Stricter: a forged one is skipped, and a real one is still reported. |
| `client.TestOutageDoesNotRenewFixedBytes` ends its outage later. | Its outage could end while the bytes were still valid. The assertions are unchanged. |
| `TestOnlyUnsavedSegmentsKeepTheirMirrors` is gone. | Mirrors now stay longer by design, which `storage.TestMirrorsRemainUntilTheStateIsDurable` covers. |
| Fixtures accept addresses with three holders, and lines without bytes. | Separate tests require both defaults. |
| The web test of a passkey's withdrawal no longer reaches the cluster. | `ledger.TestPasskeysCannotMoveMoneyOrReplaceKeyFiles` has the rejection. |

The new `sim.TestLeaderWithABadLinkDelaysPaymentsInAtMostThreeOf150Seeds` bounds a rate, which the old code exceeded with 5. It does not show that P5 holds, and `sim.TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` is the expected failure for that.

## Three decisions

| Decision | Verdict |
| --- | --- |
| A survey ignores a replaced slot's own word. | Accepted, [with one cost](bugs/key-epochs/survey-lists-departed-node.md). It now has a unit test. |
| A retry beside a dead leader gets 503, not 409. | Accepted. The node cannot know that its other copy had no effect, and 503 says so. On five processes, 12 of 24 such calls got it within 0.8 s. After `Retry-After`, all had the 409 with `executed` within 1.8 s of their start, which leaves little room on long links. |
| 512 OTs | [Accepted](number-of-ots.md), without the papers' texts. |

# Independent check of the checkers' changes, and of tests without a verdict of their own

A further model, which wrote none of these changes, read their diffs. Its verdicts come from reading alone.

| Change | Verdict |
| --- | --- |
| The history checker's 403, rate limit and `approved` (b4fed6ea) | Stricter. Each allowance has a shorter interval or one more condition. |
| The black-box checker's 409 and the recorder's further approval (b4fed6ea) | Stricter: an approval that got 409 excuses no other. The one new allowance, a named approval after its key's retraction, covers only the added call. |
| `node.TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster`, `e2e.TestRecoveryReplacesTheOperatorThatForkedAllShards` | Stricter, by one assertion each. Simulated nodes that store a plan's required freeze can only stop more often. |
| `sim.advanceLogTime` adds a client with the wrong time. | As strict. Its users need a log time that is ahead, and `TestShardServesAfterClocksThatStayedAhead` keeps the case of the clocks alone, with its duration. |
| The tests of retained checkpoints, damaged states and drains that were expected failures | As strict: the same conditions are now required. |
| `sim.TestOriginalOfAnImageWithItsAnchorElectsNoLeader` | Stricter: no leader at all, and the signature is read afterwards. |
| `e2e.TestRecoveryKnowsTheRequestIDsAfterADamagedEntry` | Stricter: it repeats the payment, and checks the total and a backup. |
| `ledger.TestUntilFindsADelayedRecordOfEntryVersion2` | Stricter than both tests that it replaces: three bounds, before and after the upgrade. |
| The two tests of a business that is created after a recovery | As strict. The default, `new=false` and `new=true` each have an exact outcome. |
| `client.TestListedRequestIDFailsEveryCall`, `audit.TestVerifyRejectsASealOfAListedRequestID` | As strict. The first also requires the rejection without the opt-in. |
| `epoch.TestDraftNamesAWrongOrStaleFile`, `FuzzParsePublicPart` | As strict. Only their keys changed. |
| `freeze_count` and `base_version` in `ledger.TestWithdrawalAuthorizationEnds` and `TestChangesHaveADailyQuota` | As strict. The expected outcomes are unchanged. |
| `server.TestBadItemFailsAlone` | Stricter: the earlier expectation remains for a correctly signed item, beside a new case. |
| `client.TestOutageLeadsToAFreshBlockhash` | As strict. It selects the requests by the parameter that it already parsed. |
| `policy.TestRandomRotationsCountEveryPaymentOnce` | Stricter: equality of four sums, with more keys and steps. |
| `client.TestBuilderRaisesAGasLimitThatUSDCExceeds` | Accepted. It requires exact limits in the bytes, where the expected failure required any error. |
| `node.TestUnknownRootNeitherStopsNorHidesARenewal` | Accepted, but the initial chain and its renewal now give the same report, so that step no longer shows that the renewal causes it. |
| `settlement.TestGapWhoseTransfersSumToZeroDoesNotProveExpiry` | Accepted, with a narrower fault: the server also omits the slots from `getBlocks`. A server that lists blocks whose transactions its history lacks is not covered by this test. |
| `cli.TestMCPAndSettlementOnTestnet`, `offers.test.ts` | Stricter: both outcomes are required, and the expired payment settles without a mock. |

# Independent check of the tests that changed after c67f8f72, and of removed tests

A further model, which wrote none of these changes, read their diffs up to ee24f0ca. It ran the three tests that it repaired, which pass without a change of the system.

| Change | Verdict |
| --- | --- |
| `recovery.TestSecondRecoveryWithinAnHourGetsALaterTime` adds the approver's report. | **Weaker.** That report had the correct time, so the slow clock no longer put the reports before the stored plan. Both reporters are now slow. |
| `client.TestOutageCostsFewAttemptsAndEndsForAllCalls` has a timeout of 5 minutes, not 30 s. | **Slightly weaker.** The new test in `retry` bounds all 200 calls by 130 ms, but not a pause that package `client` adds. The first retry must now come within 29 s. No test bounds the CPU time of those 200 payments, which was the intent. |
| `policyfile.TestParseWalletIDsAcceptsUUIDsWithoutAFlag` is gone. | A first ID needs a declaration by design, but **no test of that parser had UUIDs any more.** `TestParseWalletIDsKeepsUUIDsOnceTheHeaderIsKnown` has them. |
| `client.TestReadWithholdsAnAddressWithThreeHolders`, `ledger.TestDiscardedSealCountsOnceForItsAgent`, `recovery.TestSecondRecoveryWithoutStoredApprovalsGetsALaterTime` are plain tests. | Stricter: lists and searches, both sides of the cap, and the refusal before the later time. The first and the last have an expected failure for their remainder. |
| Three tests in `client` opt in to unconfirmed addresses. | As strict. Their assertions need the address, and the default has its own test. |
| `e2e.TestDamagedLogIsNoVoterAndIsRebuilt` passes `--allow-missing-reports`. | Stricter: it first requires the refusal. It no longer reverses the reports, which the other users of `approveRecovery` still do. |
| `e2e.TestKeyEpochFinishesBesideALostShard` contains an expected failure. | As strict. Every later step still runs. |
| `relay.TestRenewalExtendsOnlyAHoldThatHasNotEnded`, `sim.TestSourceOfARecoveryCannotOmitTheFreeze`, `node.TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster` | As strict. They follow new helpers and a new field, with the same expectations. |
| `cli.TestDenialCommandsStateTheirEffect`, `chainrpc.TestTokenAccountIsNoPayee`, `ledger.TestChangeCrossesABoundedNumberOfRotations`, `recovery.test.ts`, `unsettleable.test.ts` | Stricter: every earlier case remains. |
| The samples and the digest of peer protocol 11 | As strict. The samples have the two new fields, and the released digests are unchanged. |
| `ledger.TestUnattendedPasskeysFreezeOutlastsAnOutage` | Only its name changed. |
| `retry.TestCallBeyondItsLanesRateEndsWithinTwoSeconds` is an expected failure again, and `TestBacklogThatStopsGrowingFailsNoCall` is gone. | Accepted. Both followed a fix that [was undone](bugs/admission-and-retries/runaway-waits-in-its-sdk.md). |

Seven other tests of c04f5ebe no longer exist under their names.

| Removed | Replacement | Verdict |
| --- | --- | --- |
| `ledger.TestOnlyARepeatedFreezeNeedsItsID` | `TestEveryUnfreezeNeedsTheFreezeID` | Stricter |
| `ledger.TestEditWithAnEarlierStartDoesNotLiftARepeatedFreeze` | `TestEditWithAnEarlierStartLiftsNoFreeze` | Stricter |
| `ledger.TestFirstRestrictionMustBeRepeatedBeforeTheUnfreeze` | `TestRecoveryAwaitsThePlatformEvenBeforeItsFirstRestriction` | Stricter |
| `ledger.TestDelayedRecordOfEntryVersion2IsInThePeriodOfItsEvent` | `TestUntilFindsADelayedRecordOfEntryVersion2` | Stricter, as above |
| `storage.TestArchivedBackupOfUnknownOriginIsRefused` | `TestArchivedBackupOfUnknownOriginIsQuarantined`, `TestInitRefusesAnArchivedBackupOfUnknownOrigin` | As strict, as above |
| `receipt.test.ts`, a refusal from before a recovery needs no receipt | The same refusal with a failure's receipt | Stricter |
| `accuracy.test.js`, any approver completes a payment after its tier is lowered | The payment is approved at once, and is signed | As exact, for an outcome that a fix changed |

# Independent check of the tests that changed after ac442370

A further model, which wrote none of these changes, read their diffs. The repaired tests pass without a change of the system.

| Weaker | Repair |
| --- | --- |
| `client.TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer` waited a minute for a renewal, although a hold ends after 10 s. | Each renewal has the earlier 10 s again. |
| `x402.TestSellerWithAShortOfferHasAllOfItToSettle` measured from before the purchase, so it did not need the second that covers the signing. | It measures from the signature, less the whole seconds that a busy machine took. |
| The counts of stored logs became minimums, 400 for the 596 logs of entry version 5. | Released versions have exact counts again, and version 5 needs 590. |
| The replica tests accepted every rejected message at a node that switches machines. | They accept only the heartbeat that names another machine's acknowledgement. |
| `hosted.test.js` accepted any `freeze_count` up to 2. | It requires one freeze for each press. The second `call_id` follows [a fix](bugs/console/console-freeze-never-ends.md). |
| `storage.TestDamageInOneCopyAtAnyMomentCostsNothing` accepted a report of damage without any. | It accepts one only after the test has damaged a copy. |
| `storage.TestRepairRestoresTheShardsThatOnlyAQuarantinedStoreHas` gives the new store 27 entries, not one. | `TestRepairReadsTheTruncatedEntriesOfAQuarantinedStore` requires the other shard after one entry. |
| The case "key epoch" of the retained checkpoints became a plain test, which left its remainder without one. | `sim.TestLaggingOperatorCatchesUpRightAfterAKeyEpoch` expects that failure. |

| Change | Verdict |
| --- | --- |
| The random recoveries expect no comparison for a log whose recovery is hidden (2a1474e7). | Accepted: the model was wrong. In seed 14 at 785cf71a, operator 4 reports no recovery, but its last entry is that recovery's own, with the hash and term that operator 3 has there. The test now also requires that a comparison which `approve` does not ask for would change no plan. |
| `sim.TestLossOfTheOldNodeBeforeItsHandoverWithTwoOperatorsDown` drops the handover. | Accepted. Its earlier fault is a plain test with 12 seeds and a random delay. It also passed with the earlier fixed delay. |
| `ledger.TestFreezeStopsTheWithdrawalOfAnotherAdminWithQuorumOne` has three cases. | Stricter: the first is the earlier test. |
| The expected failures of the relay's share, the intake's flood, the server's bursts, the lone certificate, the paused leader, the superseded node, Solana's backends, the omitted freeze and the missing segments are plain tests. | As strict or stricter, with the same faults. A comparison of heads still needs the segment, which its test requires. |
| The expected failures of the gas limit, the unconfirmed address, the denied prefix and the fast clock cover less. | Accepted. Each earlier case is a plain test. |
| `ledger.TestUnattendedPasskeysFreezeOutlastsAnOutage` sends a renewal. | Accepted. It also requires that the expired bytes and a stranger's renewal fail. |
| `ledger.TestApprovedFreezeAllNeedsItsOperatorsSignatureAndANewApproval` | As strict: a new approval freezes with an old nonce, and a replay still does not. |
| `e2e.TestStatusVerifiesTheNodesChainAgainstTheCAFile` | As strict. The other node's file now has the root, so only its leaf is unrelated. |
| `touch.test.js` waits for an enabled button. | As strict: the taps and assertions are unchanged. |
| `sim.TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` is skipped under the race detector. | Accepted. CI also runs it unchanged without the detector. |
| `storage.TestRepairRestoresAQuarantinedStoreUnlessItIsReplaced` finishes the rebuild. | As strict, for a rule that a fix changed. A seeded test covers unfinished rebuilds. |
| `console.TestFreezeIsRepeatedAfterItsPageHasClosed` expects repetitions for keys of unknown role. | As exact, for an outcome that a fix changed. A new test bounds them together. |
| `storage.TestRepairTakesTheLongestUnreplacedLog` drops only a replica that exists. | As exact. It expects that more is kept, and has lost shards and twice the seeds. |
| The tests of denied prefixes require an address's label, and the tests of renewed incarnations are gone. | Accepted. Both follow fixes that were narrowed or undone, and the cases that fail again are expected failures. |
| `PayerAddress`, the mock chains' blocks, and the digest of peer protocol 11 | As strict. The released digests are unchanged. |
| The three repairs of 9e83a91d, and the timeout of ee24f0ca | Accepted. The slow clock, the first retry's limit and the UUIDs are required again. |

The fix 9ba8255f was read too. Equal digests mean that the departing replica lacks every segment that the continuing one lacks, and a damaged object never counts as absent.
It [misses a drained node](bugs/key-epochs/epoch-removes-unreachable-history-holder.md) that has the last copy.

After 34a82bfc, nodes upload applied approvals to `history_url`. The e2e helper `listSegments` took those for segments, which failed two tests. It now lists only `*.segment`.

## The model of quarantined replicas

A second reader, who did not write `storage.TestRepairTakesTheLongestUnreplacedLog`, has checked it. **Accepted.**

- **Its rule is right.** It is computed from the operations alone. The quarantine of an absent shard returns before it lists anything, so it drops no replica. A rebuild with a lost shard replaces only the other shard's copies.
- **It can fail.** Its 60 seeds detect six of eight mutations: a drop that lists nothing, a damaged replica that is listed, a rebuild that lists nothing, one that lists a lost shard, no import, and no comparison of the logs. The order of the copies and the list of an empty store have tests of their own. It also passed 3,000 seeds.
- **It omits** backups, renewed store IDs, damage and conflicting terms. `storage.TestRepairOfABackupTakesTheLongestLogThatItHasNotReplaced` has the first two.

# Independent check of the tests that changed after 5d0a6de1

A model that wrote none of these changes read their diffs, and broke the product where it was in doubt.

| Weaker | Repair |
| --- | --- |
| `recurring-change.txtar` and the console's tests answer a prompt instead of passing `--yes`. No test then failed if `--yes` never named the count of freezes. | `cli.TestWithdrawalAdoptsNoFreezeFromALateRead` also requires that a timely `--yes` withdraws from a frozen wallet. |
| `sim.TestEachStepOfABlockTakesOneMessage` counts each follower's messages exactly, but passes if the leader never signs. | `sim.TestIdleLeaderRequestsOnlyTwoShares` fails then. |

| Change | Verdict |
| --- | --- |
| `damageSegment` searches with the ID's length prefix (f9bffc1e). | Stricter: it flips the same bit, only of the named request. |
| `recoverWithoutSigners` restores operator 5's segments (ac85d4a1). | As strict. That operator is meant to keep its data, and the assertions are unchanged. |
| The stored clusters | As strict. The same fields are cleared for the same releases, and a later one must have them. Only reads have `base_version`. |
| The e2e fixtures create businesses with `--new`. | As strict: none of them is created again after a loss. |
| The case with bytes of `ledger.TestLineWithTheBytesOfAHeldSealDoesNotCountAgain` is gone. | Accepted, for a rule that a fix changed. `TestVersion4LogsGiveTheirStates` fails without the earlier rule. |
| The relay's tests sign real account creations, and `TestConcurrentPaymentsShareTheRent` restarts the relay. | As strict. `TestBalanceOfALaggingBackendPassesNoRentTwice` fails if only a restart derives the rent. |
| `relay.TestDepositIsHeldForAnUnfundedDelivery` deposits more than the exact amount. | As strict. `TestRunningSumsEqualASumOverAllHolds` detects a wrong boundary. |
| `relay.TestUsedAuthorizationBlocksNoOtherPayment`, the relay's model, the random recoveries, and the mock chain's reasons | Stricter. The first executes the payment, and the models have more checks and seeds. |
| `node.TestUncommittedStateOfEntryVersion2MatchesItsLogBehindLogTime` opens a store as `inspect` does. | Accepted: the bug was that of a recovery. A start from such a backup still rebuilds its replica. |
| The expected failures of the second restart, the missed promotion, the stalled leader, the older backup, the relabeled copy and the fee payer's signature are plain tests. | As strict or stricter, with the same faults. |
| The relay's model loses its check of each send, exempts one case, and waits for three rejections. `TestUncheckedDeliveryLeavesTheFundsOfACheckedPayment` is an expected failure. | Weaker, and accepted by reading: they follow a fix that [was undone](bugs/relay/unchecked-delivery-takes-held-funds.md), whose bug is a known issue again. |
| A cut-off offer after a signature gives `OutcomeUnknownError`. | As exact, for an outcome that a fix changed. |

The new simulations, and three whose fixtures fit only some seeds, each wrote the same log in every run of a seed, also under the race detector.

# Independent check of the tests of named sources, certificates and offsets

A model that wrote none of these changes read their diffs. [The drill](recovery-drill.md) has its runs.

| Weaker | Repair |
| --- | --- |
| Four expected failures became plain tests by giving their lines `unlisted_payee` or `successors`: `TestLostPaymentToAPayeeOfALostEditUsesNoUnlistedCap`, `TestWaitingPaymentUsesNoUnlistedCapAfterARecovery`, `TestLostPaymentAfterARollbackCountsOnlyForItsAgent` and `TestLostPaymentOfAKeyThatWasAddedAgainCountsForNoSuccessor`. By default all four still count too much. | `ledger/knownbugs_offsets_test.go` has each as an expected failure again, with its row. |
| `TestRepeatedRemovalOfAPayeeUsesTheUnlistedCaps` and `TestAgentLimitsWaitForTheAgentsOfLostPayments` run only in entry version 5, and `TestPayeeThatWasListedBetweenTwoRecoveriesCountsAsListedInTheSecond` sends another list. In version 6 an edit after the unfreeze lets the cap be exceeded. | `ledger.TestEditThatIsRepeatedAfterTheUnfreezeCountsALostPayment` expects that failure, and requires that a corrected line ends it. |
| `sim.TestVerificationOfALaterBackupSkipsTheVerifiedPayments` no longer counted the scanned keys of the index, which still grow with the history. | It counts them again, as an expected failure. |
| The two tests of an interrupted restore of a quarantined copy are gone with that code, and no test interrupts the import that replaced it. | None in the suite. The drill killed that `apply` 34 times. |

| Change | Verdict |
| --- | --- |
| The other tests of `storage/restore*_test.go` and `hiddencopy_test.go` are gone. | Accepted: the ranking and its lists of replaced copies are gone. `recovery/quarantine_test.go` has the choices that remain, and requires that `inspect` changes no file. The drill used a copy that the sixth release had quarantined. |
| `recovery/fork_test.go` and the checks of `MayLosePayments` are gone. | Stricter: every plan freezes, which `TestHarmlessForkFreezes` requires, and a fork needs `--source`. |
| `sim.approvePlans` names a source if `Approve` asks for one. | Accepted. It follows the manual's rule, so the simulations test that rule instead of the product's choice. |
| `e2e.TestRecoveryReplaysTheArchivesOfADamagedSurvivor` runs a whole recovery. | Stricter: `liftFreezes` has the earlier check of the payments. |
| `TestMissingSegmentOfACopyNamesOnlyThatCopy` is gone. | Accepted: the node's own `history_url` now supplies a copy's segments, so the message may name it. |
| `sim.TestApplyKeepsAReplacedReplicaForALaterRecovery` counts no obsolete replica. | As strict: `inspect` lists every quarantined copy. |
| The expected failures of a relabeled copy, the cached shares, another shard's history, the undone move, the two waivers, the lines of version 4, the discarded seal, the payee between two recoveries and the EIP-1559 sender are plain tests. | As strict or stricter, with the same histories and default lines. |
| `TestLineOfOneSealLeavesTheOthersCounted` expects 325 instead of 420. | Accepted: an admin's line now replaces the reported seal with its ID, as the manual says. The other seals still count. |
| `TestWalletJoinsBoundedGroupsBeforeTheUnfreeze` and the two checks for "waives no payment" are gone. | Accepted: those limits are gone. `TestLineMustNameItsGroupsAmongMany` and `TestLaterListWaivesThePaymentsThatItOmits` test what replaced them. |
| The fixture's `unfreezeBusiness` sends the list that an edit requires. | Accepted: `TestEditAfterAListNeedsAnotherList` bypasses it. |
| The tests of the queue of doubtful requests run in version 5, and the random tests add seeds for it. | As strict: only replay uses that queue. |
| `TestListWithAMissingWalletIsRejected` also posts its list, and the ambiguous line is tested in both versions. | Stricter. |

## An authorization at exactly the policy's limit

`e2e.TestDirectRoundsUnderFaultsPassEveryVerification` built authorizations of 3,600 s, which is the default `max_authorization_seconds`. In one run on a loaded machine, three payments were refused with `validBefore` 1 s above the limit: the client's estimate of the cluster's time had passed a second's boundary, and the entry's time had not. The SDKs' default validity keeps a margin of 5 s for that reason. The test now asks for 59 minutes, and its faults, load and assertions are unchanged.
