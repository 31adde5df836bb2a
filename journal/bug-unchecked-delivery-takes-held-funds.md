# An unchecked delivery took held funds, or blocked funded payments

**Found by** a model that tested the clients.

**How it showed.** A wallet had $100, and an unchecked payment of $150 waited at the relay. A payment of $100 passed its preflight, $60 arrived, and the relay sent the $150. Since the [fix for deposits](bug-deposit-passes-for-two-payments.md), an unchecked payment also blocked its wallet if it exceeded the balance and its blockhash had expired, or if USDC had blocked its payee.

**Cause.** The relay sent an unchecked delivery whenever the chain took it, so only its hold could protect other payments. The size of that hold followed from the latest rejection.

**Fix.** An unchecked delivery is sent only while the balance covers it together with the checked ones, and then counts as checked. Until then its hold counts only against a balance that covers it. It has none after a rejection that outlasts a deposit. Base's simulation takes checked deliveries first.

**Failed attempt.** The hold of an expired delivery became a full one at its release, and counted against earlier balances. The extended model found that.

**Cost.** A read of the balance before each attempt at an unchecked delivery, and on Solana a sync. Such a delivery waits while that read fails.

**Still open.** A checked payment whose payee is blocked afterwards keeps its hold until it expires. So does an affordable Solana payment with an unknown blockhash, which may only be too new for the server.

**Tests.** `relay.TestUncheckedDeliveryLeavesTheFundsOfACheckedPayment`, the others in its file, and `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay`.
