# A canceled withdrawal asked for a repeat

**Found by** a model that tested the business tools' fixes.

**How it showed.** Another admin froze the wallet between the vote and the bytes. `withdraw` exited with 5, and the repeat voted again and paid.

**Cause.** Both SDKs reported every error after the authorization as an unknown outcome.

**Fix.** They pass on `forbidden`, unless an earlier attempt to send the bytes is unanswered.

**Cost.** None.

**Tests.** `client.TestCanceledWithdrawalIsNoUnknownOutcome`, and the same case in `withdrawal.test.ts`.
