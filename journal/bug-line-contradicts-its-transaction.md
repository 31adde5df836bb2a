# A reconciliation counted a line that contradicted its own bytes

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** `business reconcile` accepted a line of $12.49 whose `transaction` pays $12.50, or pays another payee. The caps counted the line.

**Cause.** The command only hashed the bytes.

**Fix.** It decodes the transfer, and names the line whose payee or amount differs. The amount `"0"` is exempt, because withdrawals and withdrawn lines have it. The wallet is not compared, because one that was created again has another address.

**Limit.** The API takes only the hash, so it counts what the admin quorum states.

**Tests.** `cli.TestLineMustHaveThePayeeAndAmountOfItsTransaction` and `cli.FuzzTransactionOfALine`.
