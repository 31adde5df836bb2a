# Avoiding two suspects stopped or delayed payments

**Found by** a model that tested [the avoidance of bad ECDSA signers](bad-ecdsa-signer-stays-chosen.md), in the simulation. It was a regression of that fix.

**How it showed.** After one bad ECDSA seal, one more fault sufficed although four operators were healthy. If a signer supplied no nonces, Solana stopped once its pool
was empty. If its log was stuck, payments took 1.7 to 1.9 s instead of 0.4 to 0.5 s, at round trips of 70 ms.

**Cause.** The two suspects, of which at least one is usually honest, counted as having failed twice, on both chains.

**Fix.** They concern only ECDSA rounds. They are not avoided at all if another voter's report of the payment's entry is overdue, or if only a
round with one of them has stock. A voter that is merely distant still precedes them.

**Failed attempts.** With slow voters ranked after the suspects, the faulty signer failed 11 of 12 payments when two honest ones were 20 ms further away. With the suspects
chosen after one timeout, it failed up to 12 of 12 at 40 ms, because its hedge finished first. Counting them as having failed once let it fail 16 to 40 of 40 when honest
signers slowed down by 100 to 200 ms, as a model that tested the fix found.

**Cost.** A faulty signer fails more payments while an honest one lags or lacks stock: 6 of 40 with 200 ms of jitter on two honest signers.

With a suspect and another signer both silent, the failure counts saturated and the working suspect stayed last, so nothing was signed. It now loses its
penalty then. Such a payment can take 2.5 s or more.

**Unchanged.** One operator whose FROST share seems wrong is still a last resort on both chains, because that evidence names it alone.

**Tests.** The `sim.TestECDSASuspects…` tests. The one with jitter is expected to fail.
