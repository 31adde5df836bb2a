# A burst shed the light businesses on its connection

**Found by** a model that tested admission. It was a regression of the [charge to a payment's sender](bug-roleless-calls-use-named-backlog.md).

**Symptom.** One connection served 90 light businesses and a burst of 800 payments. Four other senders then filled the backlog, and 93 of 270 light payments got 429.

**Cause.** The limiter added the sender's whole cost to each of its payments.

**Fix.** It adds at most what the payment's business holds, which still stops a flood that names one business. The bound is lifted for a connection with 15 denied payments
since its latest completed call. On five real nodes, none of 225 light payments got 429, and none of a victim's 900 beside floods that named it or 8,000 businesses.

**Failed attempt.** With only 401 and 403 counted, 24 to 44 of the victim's 150 got 429. The flood fills the ledger's table of rejections, and a 429 then replaces the 403. That now counts too.

**Cost.** A flood that names many businesses can again fill the backlog before its denials, or if it mixes in valid calls. The README lists it.
A removed agent's 15 retries in a row lift the bound for a shared connection until its next completed call.

**Tests.** `TestBurstOnASharedConnectionShedsNoLightBusiness`, `TestDeniedFloodOfManyBusinessesShedsNoOtherSender` and `TestOnlyMissingRolesAndInvalidSignaturesCountAsDenials`.
`TestUndeniedFloodOfManyBusinessesShedsNoOtherSender` is expected to fail.
