# The polls of a backlog kept the relay from sending it

**Found by** a model that tested the clients and connectors.

**How it showed.** After one RPC stall of 25 s at 130 Base payments a second, a relay on one core stayed at full load and sent almost nothing. Preflights passed, and 10,426 of 12,310 signed payments expired.

**Cause.** Every client of an unsent payment polled each 2 s, and each poll verified the wallet's proof and the signature, and synced the disk. No check looked at the age of the backlog.

**Fix.** A poll of a known delivery verifies and syncs nothing, and the verdicts on proofs are cached. The interval grows with the backlog, so that it causes 300 polls a second. Preflights fail while a delivery has waited 10 s for its first attempt.
The renewal of a hold has the same risk in an outage of the cluster, so with `renews_hold` it makes no check.

**Cost.** With a backlog of 3,000, a result can come 10 s late.

**Tests.** `relay.TestPollRepeatsNoVerification`, `relay.TestBacklogSlowsItsPolls`, `relay.TestPreflightFailsWhileADeliveryWaitsForItsFirstAttempt` and `relay.TestRenewalExtendsOnlyAHoldThatHasNotEnded`.
