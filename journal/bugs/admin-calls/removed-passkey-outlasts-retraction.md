# An approval outlasted its retraction while its passkey was removed

**Found by** a model that tested roles and the platform, by reading.

**How it showed.** A person approved on a phone, which was then removed, and retracted on a laptop. When the phone was added again, its approval counted.

**Cause.** A retraction found only the approvals of the person's current keys, and a pending payment kept the others.

**Fix.** From entry version 5 a retraction also drops the approvals of keys that are no longer approvers, as an approval already did.

**Cost.** An approver who was removed and added again may have to approve again.

**Test.** `ledger.TestRetractionOutlastsTheReturnOfARemovedPasskey`.
