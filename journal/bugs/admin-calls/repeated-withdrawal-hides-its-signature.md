# A repeated `withdraw` exited with 1 for a signed withdrawal

**Found by** a model that tested the clients, by reading.

**How it showed.** With the RPC server down, or a payee's account that had changed, the command reported only that error. Nothing said that the withdrawal was signed and might have been executed.

**Cause.** The command checked the server and the payee before it looked for the stored payment.

**Fix.** After a failed check, the command reads the payment. If that has its bytes, the command prints it, sends nothing, and exits with 11, or with 0 for `--sign-only`.

**Test.** `cli.TestWithdrawSignsOnlyWhatCanExecute`.
