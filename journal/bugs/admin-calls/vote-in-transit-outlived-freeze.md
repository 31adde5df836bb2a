# A vote in transit authorized a withdrawal after the freeze

**Found by** the model that made [freezes discard pending votes](freeze-left-withdrawal-votes.md).

**How it showed.** A withdrawal's first vote arrived just after the freeze that was meant to stop it, or delayed votes authorized a canceled withdrawal again.

**Cause.** A withdrawal is allowed under an earlier freeze, and a vote did not say which freezes its sender had seen.

**Fix.** From entry version 5 a wallet and a business count their admins' freezes, and a vote names the sum in the query `freeze_count`. The SDKs read it when the call starts, and the command line before its prompt. A vote without it is rejected unless its timestamp is over 5 minutes after the latest freeze. The SDKs send such a vote if their read takes over 2 s, because a later read could show a freeze that was sent during the call. The platform's freeze is not counted.

**Cost.** One more read for each vote. An earlier client cannot vote for 5 minutes after an admin's freeze.

**Test.** `ledger.TestVoteFromBeforeAFreezeAuthorizesNothing`, `ledger.TestDelayedVotesDoNotAuthorizeAWithdrawalAgain`, `client.TestFreezeThatOvertakesAVoteStopsItsWithdrawal`, and TypeScript's `seenstate.test.ts`.
