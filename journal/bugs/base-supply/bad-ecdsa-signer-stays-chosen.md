# A signer of bad ECDSA shares failed payments without end

**Found by** a model that reviewed the [cryptography](../../cryptography-review.md). **Partly fixed.**

**How it showed.** Every Base payment with that signer ended as `failed`, and the leader kept choosing it.

**Cause.** A DKLs23 share has no public value to be checked against, so a bad seal blamed nobody.

**Fix.** A node records the signers of its own bad seals, and for an hour chooses last the two operators that cover the most of them. With all five up, one faulty signer then
fails at most two payments for each node and hour, and two fail at most six. `payment_failed` names the signers.

**Still open.** Those payments fail, and their signer may hold the signatures. With an honest operator down, [stuck or out of stock](suspects-delay-payments.md), a suspect may have to sign. Nothing proves the culprit, so nobody is
banned: that takes a signing protocol with identifiable abort.

**Cost.** An honest signer can be chosen last for an hour.

**Tests.** `sim.TestSignerOfBadECDSASharesFailsOnlyOnePayment`, `coordinator.TestEliminationExcludesAnyTwoFaultySigners`. `sim.TestSignerOfBadECDSASharesIsBanned` is expected to fail.
