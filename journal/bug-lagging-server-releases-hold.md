# A lagging server's rejections released a payment's funds

**Found by** a model that tested the clients.

**How it showed.** A Solana backend answered "Blockhash not found" for 6 s. A wallet with $100 then had two payments of $100 signed and counted, and the first could not settle.

**Cause.** After three rejections the relay released the hold, although it went on sending the payment. Only one of the three paths that notice a dropped block restored the hold.

**Fix.** A payment that has passed its preflight stays held while the relay sends it, unless USDC reports its authorization as used.

**Failed attempt.** Every delivery stayed held. A model that tested this found that an unfunded one, or one that another sender had executed, then blocked its wallet for 10 minutes.

**Cost.** A payment whose funds were withdrawn after its preflight holds its amount until it expires. One that arrives without a hold, or that a restart has loaded, is still released after three rejections.

**Tests.** `relay.TestAmountIsHeldWhileItsPaymentIsSent`, `relay.TestUnfundedDeliveryBlocksNoOtherPayment` and `relay.TestUsedAuthorizationBlocksNoOtherPayment`.
