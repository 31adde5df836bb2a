# The relay's hold ended while the checked bytes could still be signed

**Found by** a model that tested the clients and connectors.

**How it showed.** During an outage of 23 s, three payments of the wallet's whole balance passed the preflight. All were signed and counted, and two expired.

**Cause.** The hold lasts 10 s, and the SDKs let bytes be signed for 35 s.

**Fix.** The relay's builder limits that to 8 s, after which the SDK makes a new preflight. A hold of 35 s was rejected, because a refused payment would delay others beyond their timeout. A payment that is sealed in time can be signed after an outage, so the SDKs repeat the preflight every 3 s until the cluster answers. The relay stores holds, and starts them again after a restart.

**Failed attempt.** Both SDKs went on renewing until the bytes expired. A model that tested the change paused three nodes for 45 s, at 20 payments a second. The holds of about 200 abandoned calls then filled the business's share of the gas, and all its relayed Base payments got 429 for as long as those authorizations were valid. That was worse, so it was undone.

**Second fix.** After a call has ended without a verdict, the SDKs renew through `POST /v1/holds`, which differs from that attempt in four ways. It holds only the wallet's funds, not gas. It ends once the cluster, after `valid_until`, has no sealed record of the payment. It ends at the delivery, by any process. And it covers only the earliest 256 payments, because a call that began during the outage cannot have been sealed.
A model that tested this found that the repetition of an executed payment held its amount again, for 10 minutes. The relay now holds nothing for a payment that it is delivering, a repeated delivery ends the hold, and the SDKs count the bytes' lifetime from the signature (`relay.TestRepetitionOfAnExecutedPaymentHoldsNothing`).
It also found that a call which ended between the signature and the delivery renewed nothing, so a failed delivery now starts the renewals too (`client.TestHoldIsRenewedAfterAFailedDelivery`).

**Still open.** A process that exits renews nothing, as after `cuvane pay`. The relay cannot take over, because it may not read the cluster, and holding every unanswered preflight until its bytes expire would block a wallet for 10 minutes after each crash. `relay.TestHoldOutlastsItsClient` expects that failure.

**Cost.** A preflight every 3 s during an outage, and a disk sync for each preflight. After a restart, a hold whose payment was refused can delay others for 10 s, and so can those of abandoned calls after an outage, if the wallet's balance is short. A signed payment that nobody delivers holds its amount until its bytes expire.

**Tests.** `client.TestRelayedPaymentIsSignedOnlyWhileItsFundsAreHeld`, `client.TestHoldIsRenewedWhileASealedPaymentHasNoAnswer`, `client.TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer`, `client.TestAbandonedHoldsAreBounded`, `relay.TestAbandonedHoldKeepsItsFundsButNotItsGas`, `relay.TestHoldSurvivesAPowerLoss`, `send.test.ts` and `unsettleable.test.ts`.
