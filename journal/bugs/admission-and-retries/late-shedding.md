# An overload shed some calls only after 200 ms

**Found by** a model that restored the p99 bound of `TestOverloadKeepsTheRateAndEndsAtOnce`, which had become p95.

**How it showed.** At 1.2 times the capacity, about 20 of 812 shed calls first waited 200 ms, instead of getting their 429 at once.

**Cause.** Each was behind another call of its wallet. The estimate of its wait was limited to the business's present backlog, but calls of other
wallets that arrive later start before it too.

**Fix.** The limit is one backlog for each turn of the wallet. Then 0 to 3 of 812 wait, and as many calls are served.

**Cost.** During an overload, a wallet that already has a waiting call is shed a little sooner.

**Test.** `admission.TestOverloadKeepsTheRateAndEndsAtOnce`.
