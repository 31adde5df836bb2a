# A hold that ended for a used authorization let a lagging balance pass the funds twice

**Found by** a model that tested the clients.

**How it showed.** On Base, receipts and balances came from a backend that was 15 s behind. A wallet with $100 had $200 signed and counted.

**Cause.** The relay gave up its batch's receipt, and released the hold once simulations reverted with "authorization is used". It recorded no block, so it took a balance from before the payment to be current. An authorization that another sender executed took the same path.

**Fix.** The simulation runs inside Multicall3's `aggregate`, which returns its block's number. While the amount is held, that revert records the block as an inclusion. The mock chain now reverts with USDC's reason, so that tests reach this path.

**Cost.** The block can be later than the payment's, so a backend between the two can also cause `overloaded`.

**Test.** `relay.TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterAUsedAuthorization`.
