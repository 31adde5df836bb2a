# Promises that were weakened, and what became of each

A model that listed the promises compared the manuals of 6de847a and c04f5ebe, and found 20 promises that had become weaker and 10 contradictions.

## Restored

| Promise | Now | Test |
| --- | --- | --- |
| Undetected rollbacks, spoiled seals, machines from before a recovery, a slow clock and a stranger's rejections are bugs, not accepted limits. | Each is fixed, or is a known issue with an expected failure. The tests of their bounds stay. | See the README. |
| A recovery keeps the platform's first restriction, and a line counts once. | Fixed | `ledger.TestRecoveryAwaitsThePlatformEvenBeforeItsFirstRestriction` |
| `unfreeze` lifts no freeze that its sender did not see. | Fixed, for every client | `ledger.TestEveryUnfreezeNeedsTheFreezeID` |
| A cluster signs at round trips of 300 ms together with syncs of 500 ms. | Only the sentence had gone. | `sim.TestSlowClusterKeepsItsLeaderAndSigns` |
| Six rows of P5, from halted replicas to `/readyz` | Only the rows had gone. | See docs/promises.md. |
| Null caps and zero amounts are errors. | Stated again | `api.TestDecodeNamesFieldAndValue` |
| EIP-55, unexecutable bytes, respelled authorizations | Stated again | `evm.TestCheckVerdicts`, `evm.TestUnexecutableTransfersAreRefused`, `evm.TestSpellingsOfOneAuthorizationShareAPayload` |
| An approval's deadline never moves. | Stated again | `ledger.TestOutageWhileSigningKeepsTheApprovals`, and the retraction tests |
| TLS 1.3, and the limits of a handshake | Stated again. The size is 28 KiB, since a hello can carry an epoch's certificate. | `transport.TestPeerPortRejectsTLSBefore13` (new), `TestUnauthenticatedInputIsBounded`, `TestSilentClientIsDisconnected` |
| The key file's mode and checksum; locks against a second process; the waits after SIGTERM | Stated again | `keyfile.TestLifecycle`, `TestLoadErrors`, `storage.TestOpenRefusesBadOptions`, `TestShutdownAnswersRunningCalls` |
| The heaviest sender is shed first. Following events skips none. | Stated again | `intake.TestRunawayWalletDoesNotShedTheBurstOfOthers`, `ledger.TestListHistoryAndEvents` |
| Escaping, the console's 4 s, a token account as `--to`, the limit on retries, exports by pages | Stated again | `display.TestEscapeCell`, `chainrpc.TestTokenAccountIsNoPayee`, `client.TestOutageCostsFewAttemptsAndEndsForAllCalls`, `audit.TestExportSpansPages`. A browser test sees the console's notice, but none measures its 4 s. |

## Not restored, and why

| Earlier promise | Why it cannot hold |
| --- | --- |
| After a recovery, a payment that may have been signed never reads `refused`. | The kept log did refuse it, and a lost log may have signed it. `before_recovery` says exactly that, and the manual treats it like `failed`. A receipt would certify "no signature exists", which nobody knows, so one node can claim it. The claim is harmless, because it permits no second payment. |
| Signed bytes are never expired. | Between the seal and the answer all nodes can stop for any time. A second signature for fresh bytes would break P3. |
| A recovery returns every surviving signature at once. | A signature that a survivor could open for a seal of a dropped log may be the second one of its request ID. It waits for the reconciliation. |
| The fork condition has no delay after a slow round trip or a missed epoch. | An operator cannot know another's head before it has heard from it under the current keys. The earlier sentence was false, not stronger. |
| A removed operator does not count. | Until a shard has switched it holds a valid share and a vote. |
| No unlisted payee is paid; a platform key can only freeze; the console has no trusted host. | Each still holds for a business or cluster that does not use `unlisted_payees`, platform restrictions or a hosted console. A platform's restrictions only refuse payments, and never block a withdrawal. |
| The cluster ID alone pins the keys. | With key epochs, three key files of an old epoch equal that epoch's cluster. Only a client that knows a later manifest can tell them apart. |
| Two dishonest operators cannot stop a shard. | After an honest one is removed and before the newcomer has caught up, only two honest voters exist. |
| The 2 s hold at any round trip, and for a newcomer without shares. | A payment takes several round trips, and a node without shares cannot sign. |
| A large body adds at most 10 s. | A large change is appended in paced chunks, so that the shard's payments no longer wait for it. The change itself takes longer for that. |
| Earlier clients keep working. | An unfreeze or an edit that does not name the state that its sender saw can lift a freeze. Those calls get an error that says to upgrade. Payments and reads are unchanged. |

The late answers that had become exceptions to P5 are known issues, with their measured waits.

## Contradictions

All ten were resolved for the safer behavior. Two needed only a correction of the text: the changelog overstated which damage a node survives without a quarantine, and the `Cuvane-Receipt` header's description omitted `before_recovery`.
