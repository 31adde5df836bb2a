# A reconciliation counted a line that contradicted its own bytes

**Found by** a model that tested the operator's tools.

**How it showed.** `business reconcile` accepted a line of $12.49 whose `transaction` pays $12.50, or pays another payee. The caps counted the line. With another wallet's ID, the real wallet signed the request ID again.

**Cause.** The command only hashed the bytes.

**Fix.** It decodes the transfer, and names the line whose payee or amount differs. The amount `"0"` is exempt, because withdrawals and withdrawn lines have it. It also rejects a line whose bytes another wallet of the business signs.

**Limit.** An EIP-1559 transaction names no sender, and a lost wallet's address is unknown, so their `wallet` is not compared. The API takes only the hash, so it counts what the admin quorum states.

**Tests.** `cli.TestLineMustHaveThePayeeAndAmountOfItsTransaction`, `cli.TestLineMustNotHaveTheTransactionOfAnotherWallet` and `cli.FuzzTransactionOfALine`.

**Later.** `cli.TestLineMustNotHaveTheEIP1559TransactionOfAnotherWallet` is an expected failure for that limit.

**Entry version 6.** [Offsets](../../reconciliation-offsets.md) replace this accounting, and those expected failures are now ordinary tests.
