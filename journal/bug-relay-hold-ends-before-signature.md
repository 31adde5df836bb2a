# The relay's hold ended while the checked bytes could still be signed

**Found by** a model that tested the clients and connectors.

**How it showed.** During an outage of 23 s, three payments of the wallet's whole balance passed the preflight. All were signed and counted, and two expired.

**Cause.** The hold lasts 10 s, and the SDKs let bytes be signed for 35 s.

**Fix.** The relay's builder limits that to 8 s, after which the SDK makes a new preflight. A hold of 35 s was rejected, because a refused payment would delay others beyond their timeout. A payment that is sealed in time can be signed after an outage, so the SDKs repeat the preflight every 3 s until the cluster answers. The relay stores holds, and starts them again after a restart.

**Still open.** A call that times out stops renewing, so its funds can be spent before its retry. `client.TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer` expects that failure.

**Failed attempt.** Both SDKs went on renewing until the bytes expired. A model that tested the change paused three nodes for 45 s, at 20 payments a second. The holds of about 200 abandoned calls then filled the business's share of the gas, and all its relayed Base payments got 429 for as long as those authorizations were valid. That was worse, so it was undone. A renewal would have to end once the cluster, after `valid_until`, has no sealed record of the payment.

**Cost.** A preflight every 3 s during an outage, and a disk sync for each preflight. After a restart, a hold whose payment was refused can delay others for 10 s.

**Tests.** `client.TestRelayedPaymentIsSignedOnlyWhileItsFundsAreHeld`, `client.TestHoldIsRenewedWhileASealedPaymentHasNoAnswer`, `relay.TestHoldSurvivesAPowerLoss`, `send.test.ts` and `unsettleable.test.ts`.
