# A paused node signs abandoned Solana bytes (open)

**Found by** a model that tested outages. After nodes were paused for 70 s, `pay` returned a signed transaction with an expired blockhash.
Its request ID and budget were used up.

**Cause.** Inferred: the first PUT waits in the node's socket, and its timestamp stays valid for 5 minutes. It precedes the fresh bytes.

**Why it is open.** No fix was tried. A node cannot read a blockhash's age, so the signed request needs an expiry, which changes the request
and log formats. Backdating the timestamp instead would fail clients with slow clocks, and the order of decisions.

**Test.** `client.TestAbandonedBytesAreNotSignedAfterAPause` is expected to fail.
