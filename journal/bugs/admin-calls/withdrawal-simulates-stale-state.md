# A second Base withdrawal within one block reverted

**Found by** a model that tested the business tools' fixes.

**How it showed.** `--amount 100` and then `--all` signed the whole old balance.

**Cause.** The nonce came from the pending state, and the balance and the simulation from the latest block.

**Fix.** The command first waits until the wallet's earlier transactions are in a block.

**Cost.** It waits for up to 30 s, and then exits with 1.

**Tests.** `cli.TestWithdrawSignsOnlyWhatCanExecute` and `chainrpc.TestWaitForTransactionCount`.
