# A restart let a lagging balance pass the funds of a finalized payment again

**Found by** a model that tested the clients.

**How it showed.** A Solana wallet paid its whole $100, and the relay restarted after finality. The next preflight read a balance that was 25 s old, and $200 was signed and counted.

**Cause.** The blocks of a wallet's payments were only in memory, and a start rebuilt them only from open deliveries.

**Fix.** The write that ends a delivery also stores the chain's highest block of such a delivery, with the time. For two minutes from that time, a restarted relay passes no balance from an earlier block.

**Cost.** The relay's store has one more key for each chain. In those two minutes, a backend that is behind that finalized block causes `overloaded` for every wallet.

**Test.** `relay.TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterFinalityAndARestart`.
