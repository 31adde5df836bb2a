# A stranger can turn other callers' 401 and 403 into 429

**Found by** the model that made [rejections final](../../rejected-requests.md). **Open: no fix is possible for today's clients.**

**How it shows.** Anyone can make keys and fill the quota of remembered rejections. Another key without a role then gets `quota_exceeded` instead of 403, and a client with a fast
clock gets it instead of 401. A tenant with ten businesses in a shard can do the same to that shard's other errors. Valid requests are not affected.

**Why.** A definite error promises that those signed bytes never take effect, also after the key gets a role. So the ledger must tell each rejected request from a
fresh one, and a stranger can make more of them than any bounded memory holds.

| Alternative | Why not |
| --- | --- |
| Answer 403 and forget | A flood would make rejected requests replayable. |
| A Bloom filter | A flood saturates it, and valid requests are rejected. |
| Void all of a new key's timestamps up to the highest rejected one | A stranger keeps that 5 minutes ahead, which locks out each new key for as long. |

**The attempt.** A prototype answered 403 without storing the request, if its timestamp was at most 1 s past log time, and stored only that bound. A key that gained a role afterwards got 429 for every timestamp up to the bound. The 403 was then right under any flood, and no rejected request took effect. But a new agent that had never been rejected could not pay:

| Its clock is slow by | Its first payment succeeded after |
| --- | --- |
| 0 s | 1.1 s |
| 30 s | 31.1 s |
| 4 min | 241.1 s |

A stranger could thus delay valid payments, which is worse than the wrong error, so the prototype was dropped. Any bounded memory has that fault, because it must reject some requests that it has never seen. It also needs a record for each key that gains a role, and cannot cover the 401, whose timestamps have no bound. A signed policy version fails too: a revoked agent cannot read the version, and a stranger can name a future one.

**Test.** `ledger.TestKeyWithoutARoleGetsForbiddenAfterAStrangersRequests` is expected to fail.
