# Withdrawals used up their authorization on bytes that could not execute

**Found by** a model that tried public bug reports of other projects.

**How it showed.** `withdraw` signed with a devnet blockhash, with a used nonce, or without room for the L1 data fee. A duplicate was a final
refusal. After a fee error, following its advice with a higher `--max-fee` gave a conflict.

**Cause.** The command checked only Base's network and simulated only on Solana. It trusted the pending nonce. The Go SDK made no dry run, and the advice was a payment's.

**Fix.** Both chains get the network check and a simulation. The fee cap fits into `max_fee` and the balance, less twice the L1 fee's bound. A larger
reserve for `--all` would not do, because all admins must compute the same quantity. A nonce is skipped if the server has a recent transaction
of the wallet with it. Otherwise it is reused with a message, because a higher one could wait for ever, and `settlement` then shows `replaced`.
The Go SDK makes the dry run, and the command says which changes need a new request ID.

**Cost.** About six more calls. Near `max_fee`, the fee cap has less room for a rising gas price, where the command used to stop.

**Tests.** `cli.TestWithdrawSignsOnlyWhatCanExecute` and `settlement.TestTransactionOutcomes`.
