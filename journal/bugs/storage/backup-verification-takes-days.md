# `backup --verify` takes days for billions of payments (open)

**Found by** nobody on record: it was already among the known issues.

**Cause.** It checks every payment, so its time grows with the whole history. No fix was tried.

**Test.** None, because it needs a history of that size.
