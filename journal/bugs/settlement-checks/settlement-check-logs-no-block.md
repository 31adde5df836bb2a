# A delivery that ended through its settlement check let a lagging balance pass its funds twice

**Found by** a model that tested the last fixes of the clients.

**How it showed.** Solana's statuses and balances lagged by 25 s. A wallet with $100 had $200 signed and counted.

**Cause.** The check's result has no block, so the hold ended without one. Five earlier fixes had each closed one such path, because each caller decided for itself when to hold or release. Two more were found by reading: a dropped Solana block was not stored, so a restart did not hold its amount again, and a hold ended at its payment's expiry although a block just before that may have executed it.

**Fix.** `updateHold` derives the hold of a delivery from its record and its latest attempts. `releaseHold` alone ends one early, and `recordResult` alone ends a delivery. Both must be told a block, which the settlement checker now reports. Without a block, a hold lasts two minutes beyond the payment's expiry, which is the longest lag that the relay detects. On Base, a simulation that reverts as expired gives a block, and ends it sooner.

**Cost.** An expired Solana payment holds its amount for four minutes after its signature, not two. Its outcome takes five.

**Not covered.** A balance that is read between a block's loss and the relay's notice of it, and a transfer that the relay was not given. `relay.TestAmountOfADroppedBlockIsHeldBeforeTheNextStatusRead` expects the first failure.

**Tests.** `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay` is a seeded model with lagging balances, lost statuses, dropped transactions, other senders, deposits and power losses. It failed for 21 of 40 seeds before the fix, and for none of 300 after it. `relay.TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterASettlementCheck` has the finder's case, and `deliveryhold_test.go` the others.
