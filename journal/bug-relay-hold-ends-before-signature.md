# The relay's hold ended while the checked bytes could still be signed

**Found by** a model that tested the clients and connectors.

**How it showed.** During an outage of 23 s, three payments of the wallet's whole balance passed the preflight. All were signed and counted, and two expired.

**Cause.** The hold lasts 10 s, and the SDKs let bytes be signed for 35 s.

**Fix.** The relay's builder limits that to 8 s, after which the SDK makes a new preflight. A hold of 35 s was rejected, because a refused payment would delay others beyond their timeout. A payment that is sealed in time can be signed after an outage, so the SDKs repeat the preflight every 3 s until the cluster answers. The relay stores holds, and starts them again after a restart. After a call has ended without an answer, the SDK goes on until the bytes expire, or until the payment is submitted again or delivered. A process that ends stops renewing, so its funds can be spent before its retry.

**Cost.** A preflight every 3 s during an outage, and a disk sync for each preflight. After a restart, a hold whose payment was refused can delay others for 10 s. An abandoned call holds its funds until its bytes expire, even if nothing was sealed.

**Tests.** `client.TestRelayedPaymentIsSignedOnlyWhileItsFundsAreHeld`, `client.TestHoldIsRenewedWhileASealedPaymentHasNoAnswer`, `client.TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer`, `relay.TestHoldSurvivesAPowerLoss`, `send.test.ts` and `unsettleable.test.ts`.
