# A delayed rejection undid a later approval

**Found by** a model that ran the earlier regression scripts.

**How it showed.** An approver's rejection was delayed, the approver approved again without `previous` and got 200, and the rejection then took effect.

**Cause.** A repeated approval without `previous` got 200 but set no decision ID.

**Fix.** From entry version 5 it gets the 409 that the manual describes.

**Cost.** A program that signs its first approval again gets 409 instead of 200.

**Test.** `ledger.TestApprovalWithoutPreviousDoesNotHideADelayedRetraction`.
