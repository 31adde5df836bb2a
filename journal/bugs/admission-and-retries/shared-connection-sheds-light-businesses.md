# A burst shed the light businesses on its connection

**Found by** a model that tested admission. It was a regression of the [charge to a payment's sender](roleless-calls-use-named-backlog.md).

**Symptom.** One connection served 90 light businesses and a burst of 800 payments. Four other senders then filled the backlog, and 93 of 270 light payments got 429.

**Cause.** The limiter added the sender's whole cost to each of its payments.

**Fix.** It adds at most what the payment's business holds, which still stops a flood that names one business. The bound is lifted for a connection with denials for about 50 businesses
since its latest completed call. On five real nodes, none of 225 light payments got 429, and none of a victim's 900 beside floods that named it or 8,000 businesses.

**Failed attempt.** With only 401 and 403 counted, 24 to 44 of the victim's 150 got 429. The flood fills the ledger's table of rejections, and a 429 then replaces the 403. That now counts too.

**Regression.** At first any 15 denials lifted the bound. A model that tested the fix reached them with a removed agent's retries, and 46 of 180 light payments got 429.
Now a denial sets one of 15 bits, chosen by a seeded hash of its business, and all must be set. In the same case, none of the connection's 135 light payments got 429.

**Cost.** A flood that names seven or more businesses can fill the backlog until its denials set all bits. They never do if it names too few or mixes in valid calls.
A removed key that served 15 or more businesses can still lift the bound until the next completed call. The README lists both. The hash of a sender's business has 32 bits, down from 43.

**Tests.** `TestBurstOnASharedConnectionShedsNoLightBusiness`, `TestDeniedFloodOfManyBusinessesShedsNoOtherSender` and `TestOnlyMissingRolesAndInvalidSignaturesCountAsDenials`.
`TestUndeniedFloodOfManyBusinessesShedsNoOtherSender`, `TestDeniedFloodOfEightBusinessesShedsNoOtherSender` and
`TestBurstAfterDenialsOfManyBusinessesShedsNoLightBusiness` are expected to fail.

The second fix had raised the denials in `TestDeniedFloodOfManyBusinessesShedsNoOtherSender` from 16 to 1,000. It has 16 again, chosen to set every bit.
Its original case, 16 denials for one business, no longer holds: `TestFloodWithSixteenDenialsShedsNoOtherSender` is expected to fail.

**Later.** d6d1f4d0 removed `TestUndeniedFloodOfManyBusinessesShedsNoOtherSender`, `TestDeniedFloodOfEightBusinessesShedsNoOtherSender` and `TestBurstAfterDenialsOfManyBusinessesShedsNoLightBusiness`. It removed the charge to a sender too, and `intake.TestFloodSparesOtherWalletsAndFreezes` has floods on a shared connection.
