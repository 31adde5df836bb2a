# A paused node signed abandoned Solana bytes

**Found by** a model that tested outages. After nodes were paused for 70 s, `pay` returned a signed transaction with an expired blockhash.
Its request ID and budget were used up.

**Cause.** The first PUT waits in a node's socket, and its timestamp stays valid for 5 minutes. It precedes the fresh bytes.

**Fix.** Each attempt of a submission has the header `Cuvane-Deadline`: the time at which the SDK abandons it, at most 5 s later. The header is
forwarded with the call, and the leader answers 408 after that time. The answer has the cluster's time, which a client with a slow clock then uses.

**Rejected designs.** A signed expiry changes the log's compact form. A shorter validity of timestamps fails earlier clients with slow clocks.

**Still open.** Earlier clients send no deadline, and that of a fast clock is late by as much. Bytes that were sealed just before the pause
come back expired too. No fix is possible for those, because a request ID has one signature.

**Cost.** A header for each attempt, and a field in peer protocol 9. A client whose clock is over 5 s behind loses its first attempts.

**Tests.** `client.TestAbandonedBytesAreNotSignedAfterAPause`, `client.TestSlowClockMissesOneDeadline`, and TypeScript's "a submission has a
deadline, which a slow clock misses only once". `client.TestAbandonedBytesFromAFastClockAreNotSignedAfterAPause` is expected to fail.

`client.TestAbandonedBytesWithoutADeadlineAreNotSignedAfterAPause` and `client.TestPaymentThatWasSealedBeforeAPauseHasAFreshBlockhash` are expected to fail too.

**Later.** 7b1053ee removed `TestAbandonedBytesFromAFastClockAreNotSignedAfterAPause`, `TestAbandonedBytesWithoutADeadlineAreNotSignedAfterAPause` and `TestPaymentThatWasSealedBeforeAPauseHasAFreshBlockhash`. Their successors are `client.TestAbandonedBytesAreNotSignedAfterAPause` and `client.TestPaymentThatWasSealedBeforeAPauseKeepsItsBytes`.
