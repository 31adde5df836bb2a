# The pacing of rotations delayed revocations

**Found by** a model that tested the admission fixes. At a round trip of 70 ms, up to 41 of 300 concurrent one-wallet revocations had no
answer after 30 s. Beside 150 loops of rotations, a revocation took 19 s. 6bd499d took 0.2 s for each case.

**Cause.** [Pacing](../admission-and-retries/work-escapes-admission.md) let a business run one rotation for each commit, whatever its size. Revocations waited
behind their sender's other rotations.

**Fix.** A rotation costs what the ledger estimates from its wallets, their policies and the open payments, and a business may run 256 units.
A revocation starts before its sender's other rotations. The two cases take 0.25 and 0.15 s. Beside rotations of 1,000 wallets, another
business's payments take 0.2 s.

**Cost.** One more read on the leader's event loop for each rotation. It loads fewer than 256 wallets.

**Tests.** `server.TestSmallRotationsRunConcurrently`, `server.TestRevocationPrecedesItsSendersWaitingRotations`,
`server.TestBusinessRunsOneLargeRotationAtATime`.
