# An outage refused a Base payment whose retry had a current timestamp

**Found by** a model that tested the caps.

**How it showed.** The authorization expired during an outage. The retry, signed again as it must be after 5 minutes, got a final `transaction_invalid`.

**Cause.** Expired bytes got 400 only if they were valid at the request's timestamp.

**Fix.** From entry version 5 they always get 400, which counts in the wallet's quota of refusals.

**Cost.** None.

**Test.** `ledger.TestRetryWithExpiredBytesKeepsItsRequestID`.
