# Clients said "nothing changed" after an effect

**Found by** models that tested the clients and the admin commands.

**How it showed.** An edit took effect, lost its answer, and its retry's 400 was reported as a rejection. `pay --wait` and `withdraw` exited
with 9 after creating a payment or an authorization. `fetchPurchase` said "submitted nothing" of an approved payment, and threw a plain
error after signing.

**Cause.** Only four problem codes counted as ambiguous, and calls with several steps forgot the earlier ones.

**Fix.** Every rejection after an unanswered or still running attempt is an unknown outcome, except a payment's conflict, which a read
resolves, and `reconciliation_required`. So is a fault after an effective step. `pay --wait` builds nothing before the approval. The command
line turns exit code 9 into 5 once any call may have changed state. `NoPayableOfferError` carries the payment.

**Cost.** Bad input that follows a 429, [unless it is for pacing](../admin-calls/paced-rejection-is-unknown.md), or a lost answer takes a second call to be reported as such. A rejection waits up to 1 s for the
call's other attempts.

**Tests.** `client.TestRejectionAfterLostAnswerIsUnknownOutcome`, `client.TestBuilderErrorAfterEffectIsUnknownOutcome`,
`cli.TestPayExitCodeStatesItsEffect`, `cli.TestNoExitCodeDeniesAnEarlierEffect`, and TypeScript's `purchase-errors.test.ts`, `retry.test.ts`
and `withdrawal.test.ts`.
`cli.TestFailedReadAfterAVoteIsAnUnknownOutcome` runs a command whose exit code 9 becomes 5.
