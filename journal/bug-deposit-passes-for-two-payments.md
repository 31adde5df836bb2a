# A deposit funded both a rejected delivery and another preflight

**Found by** a model that reviewed the [release of rejected payments](bug-lagging-server-releases-hold.md).

**How it showed.** A wallet with $100 had an unchecked payment of $200 at the relay. After a deposit of $100, a second payment of $200 passed its check, and could not settle.

**Cause.** The relay released the first payment's hold so that it blocked no smaller one, and went on sending it.

**Fix.** It keeps its hold, which counts only against a balance that covers its amount.

**Cost.** An unchecked payment that the wallet can afford, and that the chain rejects for another reason, such as a blocked payee, holds its amount until it expires, as a checked one does.

**Not covered.** If the deposit follows the second check, or the server's balance lacks it, that check is right for what it can see. The wallet can then pay only one of two signed payments, and the chain takes the first to arrive.

**Tests.** `relay.TestDepositIsHeldForAnUnfundedDelivery`, `relay.TestUnfundedDeliveryBlocksNoOtherPayment` and `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay`.
