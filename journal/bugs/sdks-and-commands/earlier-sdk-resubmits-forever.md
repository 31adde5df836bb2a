# The previous SDK resubmitted expired bytes without end

**Found by** a model that tested the clients' fixes.

**How it showed.** With a clock 60 s behind and 30 s of validity, 6bd499d's `pay` sent over 500 `PUT`s for an approved payment in 35 s.

**Cause.** The ledger answered 202 `approved` with a `reason`, which that SDK ignores.

**Fix.** It answers 400, as it does for a new payment, and the payment stays approved.

**Cost.** If bytes expire on their way although the SDK's clock gave them 2 s more, the caller must repeat the call.

**Tests.** `ledger.TestExpiredBytesLeaveAPaymentApproved`.
