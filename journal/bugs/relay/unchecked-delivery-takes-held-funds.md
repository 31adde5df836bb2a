# An unchecked delivery takes held funds, and blocked funded payments

**Found by** a model that tested the clients.

**How it showed.** A wallet had $100, and an unchecked payment of $150 waited at the relay. A payment of $100 passed its preflight, $60 arrived, and the relay sent the $150. Since the [fix for deposits](deposit-passes-for-two-payments.md), an unchecked payment also blocked its wallet if it exceeded the balance and its blockhash had expired, or if USDC had blocked its payee.

**Cause.** The relay sends an unchecked delivery whenever the chain takes it, so only its hold can protect other payments. Every rejection kept that hold, and an unknown blockhash made it a full one.

**Fix of the blocking.** After three rejections, an unchecked delivery counts only against a balance that covers it, and only if it lacks funds or has already been processed. Otherwise it holds nothing. An unknown blockhash keeps the full hold only while it may be too new: the payment is recent, and no other reason came first.

**Failed attempt.** The relay sent an unchecked delivery only while a fresh balance covered it together with the checked ones, and then counted it as checked. A model that tested this found six regressions, so it was undone:

- A funded payment expired behind a checked one that could not execute.
- A payment that reverted in its batch stayed checked, and blocked its wallet.
- One transient rejection ended a hold for good.
- One wallet's slow balance reads stopped every business's deliveries on Base.
- Failed balance reads raised the retry delay, so a funded Solana payment expired.
- An earlier release's checked delivery did not count against a lagging balance.

The hold model lost that attempt's property, that no send takes a checked payment's funds. It expects a funded preflight to pass beside an unfunded delivery from the third rejection on, not from its arrival. It allows a preflight to pass while the server reports neither the status of an executed, unchecked payment nor the deposit that funded it.

**Still open.** The relay can send an unchecked delivery with a checked payment's funds: after a deposit that the check did not see, or once another reason for its rejections has ended. A checked payment whose payee is blocked afterwards keeps its hold until it expires. So does a recent Solana payment whose only reason is an unknown blockhash.

**Tests.** `relay.TestUncheckedDeliveryThatCannotExecuteBlocksNoOtherPayment`, `relay.TestHoldOfAnUncheckedDeliveryFollowsItsRejections` and `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay`. `relay.TestUncheckedDeliveryLeavesTheFundsOfACheckedPayment`, `relay.TestUncheckedDeliveryIsHeldThroughTransientRejections` and `relay.TestPaymentThatBecomesUnexecutableBlocksNoOtherPayment` are expected to fail.
