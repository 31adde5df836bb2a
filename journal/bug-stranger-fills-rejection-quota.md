# A stranger can turn other callers' 401 and 403 into 429

**Found by** the model that made [rejections final](rejected-requests.md). **Open: no fix is possible for today's clients.**

**How it shows.** Anyone can make keys and fill the quota of remembered rejections. Another key without a role then gets `quota_exceeded` instead of 403, and a client with a fast
clock gets it instead of 401. A tenant with ten businesses in a shard can do the same to that shard's other errors. Valid requests are not affected.

**Why.** A definite error promises that those signed bytes never take effect, also after the key gets a role. So the ledger must tell each rejected request from a
fresh one, and a stranger can make more of them than any bounded memory holds.

| Alternative | Why not |
| --- | --- |
| Answer 403 and forget | A flood would make rejected requests replayable. |
| A Bloom filter | A flood saturates it, and valid requests are rejected. |
| Void all of a new key's timestamps up to the highest rejected one | A stranger keeps that 5 minutes ahead, which locks out each new key for as long. |

**What the argument leaves.** The last row would work for 403 if every client signed again with a timestamp that the error names. That changes the API, and lets a stranger stop
the valid payments of existing clients in order to improve the error of invalid ones. It was not tried. It cannot cover the 401, whose timestamps have no bound.

**Two more designs, neither built.** Voiding only timestamps up to the log time of the overflow keeps a stranger from reaching into the future. But it still refuses the valid payments of a new key with a slow clock, and a client whose clock is a millisecond fast still gets the 429. A signed policy version would make the 403 permanent without memory, but a revoked agent cannot read the version, and a stranger can name a future one.

**Test.** `ledger.TestKeyWithoutARoleGetsForbiddenAfterAStrangersRequests` is expected to fail.
