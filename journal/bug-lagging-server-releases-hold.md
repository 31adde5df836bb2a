# A lagging server's rejections released a payment's funds

**Found by** a model that tested the clients.

**How it showed.** A Solana backend answered "Blockhash not found" for 6 s. A wallet with $100 then had two payments of $100 signed and counted, and the first could not settle.

**Cause.** After three rejections the relay released the hold, although it went on sending the payment. Only one of the three paths that notice a dropped block restored the hold.

**Fix.** The amount is held whenever the relay still sends the payment, up to its expiry, as it already was after a restart. No error text decides that.

**Cost.** A payment that cannot execute, or that another sender has executed, holds its amount until it expires or its outcome is final. A wallet whose balance is short gets 429 meanwhile.

**Test.** `relay.TestAmountIsHeldWhileItsPaymentIsSent`.
