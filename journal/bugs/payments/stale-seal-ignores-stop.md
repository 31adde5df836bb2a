# A stale seal returned a stopped payment to its approvers

**Found by** a model that read the [fix for late stops](stop-during-signing-lost.md). A ledger test reproduced it; real processes also need a change of leader.

**How it showed.** A retraction, rejection or cancellation found a payment signing. An edit raised its tier, and its seal evaluated it again. It was `pending_approval`, with the retracted approval or in spite of the stop.

**Cause.** Only the signing timeout read the mark of a late stop.

**Fix.** A marked payment that would wait for approvers again is refused as `expired`. There is no third way back from signing.

**Cost.** None.

**Test.** `ledger.TestStopDuringSigningPreventsAReturnToPendingApproval`.
