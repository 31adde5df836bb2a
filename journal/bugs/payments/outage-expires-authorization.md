# An outage turned an allowed Base payment into a final refusal

**Found by** a model that tested the clients.

**How it showed.** Three nodes paused for 12 s while an approved payment's authorization was valid for 10 s. The payment was refused with
`transaction_invalid`, and lost its approvals.

**Cause.** The SDKs resent the same bytes for 30 s, and the ledger refused expired bytes for good. The SDKs also skipped the dry run for a
validity that an allowed clock error exceeds.

**Fix.** The SDKs build fresh bytes 2 s before the expiry, and skip the dry run only with 5 minutes of margin. That is not enough, because a
copy waits in a paused node's socket: 33 of 40 new payments were still refused. So the ledger leaves an approved payment approved, and
answers a new one with 400 and no record if its bytes were valid at its timestamp. A payment without approvers that is already
reserved when its authorization ends, as 6 of those 40 were, is `approved` for the rest of its 30 s. Its reservation never ends in between, so nothing revives.

**Still open.** After those 30 s it is refused as `expired`, as the API has always said. Keeping it longer would let abandoned payments hold the budget, and get allowed ones
refused for a cap. Forgetting it would turn a payment that a client has seen into a 404, and let a delayed copy revive it.

**Cost.** Entry version 3, and one more round trip for an authorization of at most 5 minutes, or within 5 minutes of the policy's limit.

**Tests.** `client.TestOutageDoesNotResendExpiredBytes`, `ledger.TestExpiredBytesLeaveAPaymentApproved`,
`ledger.TestOutageWhileSigningKeepsTheApprovals`, `ledger.TestBytesThatExpireInTransitKeepANewRequestID`, and TypeScript's `retry.test.ts`.
`ledger.TestReservedPaymentTakesFreshBytesAfterItsAuthorizationEnds` covers a reserved payment, and `ledger.TestOutageBeyondTheSigningTimeoutRefusesNoPayment` shows the open case.
`client.TestDryRunIsSkippedOnlyIfNoAllowedClockErrorMatters` and TypeScript's `timing.test.ts` cover the dry run's margin.

**Later.** Since 7b1053ee a signing timeout leaves the payment `approved` (`sim.TestOutageRefusesNoPayment`).
