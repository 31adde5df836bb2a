# Reads and `PUT` disagreed on a payment's approval

**Found by** a model that tested the caps.

**How it showed.** After a tier was lowered, a payment with 1 of 1 approvals stayed pending and expired. After a tier was raised in a freeze, a `PUT` refused a payment that read `pending_approval`.

**Cause.** Reads recounted only from approved to pending, and a `PUT` used the stored phase.

**Fix.** `WithCurrentApprovals` recounts in both directions, and from entry version 5 a `PUT` follows it. A copy of a `PUT` that got 202 still completes nothing.

**Cost.** A policy change visits no payment, so a payment that it approves gets no `approved` event.

**Test.** `ledger.TestLoweredTierApprovesAPendingPayment` and `ledger.TestFreezeRefusesNoPaymentThatReadsPending`.
