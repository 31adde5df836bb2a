# A SOL withdrawal that could never execute was signed

**Found by** a model that tested the ledger.

**How it showed.** A transfer with a compute limit of 0 passed `check`, and used up its authorization.

**Cause.** The check for unexecutable messages skipped SOL, because its bounds were those of token accounts.

**Fix.** From entry version 3, SOL has its own bounds: the System program's 150 units, and 64 bytes each for the wallet and that program.
Both numbers are constants of the Agave validator.

**Cost.** None.

**Tests.** `solana.TestUnexecutableSOLTransfersAreRefused` and `ledger.TestUnexecutableSOLWithdrawalIsRefused`.
