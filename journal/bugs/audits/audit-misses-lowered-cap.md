# `audit verify` accepted payments above a lowered cap

**Found by** a model that compared the manual's limits with its promises.

**How it showed.** With $201 signed, the admins lower `daily_cap` from $300 to $100. An export with a further payment under the new version, signed by three
dishonest operators, was valid.

**Cause.** Events follow the order of records and not of seals, so the verifier compared a day's total only with that day's highest cap.

**Fix.** It keeps a total for each policy version, which includes the earlier versions of that day. That is exact in any order of events.

**Cost.** 24 bytes of memory for each version with payments on a day. The other caps still take `audit replay`.

**Tests.** `audit.TestVerifyRejectsAPaymentAboveALoweredCap` and `audit.TestDailyCapCheckIsExactInAnyOrderOfEvents`.
