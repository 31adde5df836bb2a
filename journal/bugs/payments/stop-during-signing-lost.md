# A payment survived a stop that found it signing

**Found by** a model that tested the ledger's fixes.

**How it showed.** A retraction arrived while an approved payment was signing, in an outage. The payment returned to `approved` with that approval, the retraction's retry got 409, and the next `PUT` was signed.

**Cause.** Two fixes met: a payment keeps its approvals through an outage, and the retraction's timestamp was recorded without its effect. No release had this bug.

**Fix.** A retraction, rejection or cancellation that finds a payment signing marks it, and a marked payment expires if it is not sealed. Its timestamp is not recorded, so a retry works if the payment waits for approvers again.

**Cost.** One byte in an open payment that has decisions.

**Tests.** `ledger.TestStopDuringSigningPreventsAReturnToApproved`.
