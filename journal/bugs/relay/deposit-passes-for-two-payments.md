# A deposit funded both a rejected delivery and another preflight

**Found by** a model that reviewed the [release of rejected payments](lagging-server-releases-hold.md).

**How it showed.** A wallet with $100 had an unchecked payment of $200 at the relay. After a deposit of $100, a second payment of $200 passed its check, and could not settle.

**Cause.** The relay released the first payment's hold so that it blocked no smaller one, and went on sending it.

**Fix.** While the chain rejects it for a lack of funds, it keeps its hold, which counts only against a balance that covers its amount.

**Cost.** Its first version caused two bugs, and it does not cover a deposit after the second check. See [unchecked deliveries](unchecked-delivery-takes-held-funds.md).

**Tests.** `relay.TestDepositIsHeldForAnUnfundedDelivery`, `relay.TestUnfundedDeliveryBlocksNoOtherPayment` and `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay`.
