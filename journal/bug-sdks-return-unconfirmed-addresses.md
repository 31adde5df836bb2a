# The SDKs returned a new address that only three operators held

**Found by** a model that collected the known limits.

**How it showed.** With two operators down, a program could fund a wallet that three lost disks, or one dishonest dealer, would block for good.

**Cause.** Only the command line, the console and MCP withheld such an address.

**Fix.** A creation in either SDK waits up to 5 s for a fourth holder, and then returns an error, unless the caller opts out. Reads and the HTTP API still return the address with `unconfirmed_operators`, because payments and exports need it.

**Rejected.** Returning the wallet with a zero address: Go prints that as a valid Solana address, which burns the funds.

**Cost.** With two operators down, a program gets no new address by default.

**Tests.** `client.TestCreationWithholdsAnAddressWithThreeHolders`, and its twin in TypeScript.
