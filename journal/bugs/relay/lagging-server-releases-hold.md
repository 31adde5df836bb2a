# A lagging server's rejections released a payment's funds

**Found by** a model that tested the clients.

**How it showed.** A Solana backend answered "Blockhash not found" for 6 s. A wallet with $100 then had two payments of $100 signed and counted, and the first could not settle.

**Cause.** After three rejections the relay released the hold, although it went on sending the payment. Only one of the three paths that notice a dropped block restored the hold.

**Fix.** A payment that has passed its preflight stays held while the relay sends it, also after a restart, unless USDC reports its authorization as used. After "Blockhash not found", the age of the signature decides, with or without a preflight. A released payment is held again once the chain accepts it.

**Failed attempt.** Every delivery stayed held. A model that tested this found that an unfunded one, or one that another sender had executed, then blocked its wallet for 10 minutes. A model that reviewed the next version found that the retry of an expired Solana payment blocked its wallet until the relay's own estimate of the expiry, and that a restart forgot the preflight.

**Cost.** A payment whose funds were withdrawn after its preflight holds its amount until it expires. One that arrives without a hold counts, after three rejections for a lack of funds, [only against a balance that covers it](deposit-passes-for-two-payments.md).

**Tests.** `relay.TestAmountIsHeldWhileItsPaymentIsSent`, and the others in its file.
