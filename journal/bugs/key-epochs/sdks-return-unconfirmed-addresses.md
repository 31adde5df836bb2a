# The SDKs returned a new address that only three operators held

**Found by** a model that collected the known limits.

**How it showed.** With two operators down, a program could fund a wallet that three lost disks, or one dishonest dealer, would block for good.

**Cause.** Only the command line, the console and MCP withheld such an address.

**Fix.** A creation in either SDK waits up to 5 s for a fourth holder, and then returns an error, unless the caller opts out. Their reads and lists withhold it too, and return the rest of the wallet: Go has `api.WithheldAddress`, whose text is no address, and TypeScript a property that throws. So does an opened wallet. Its builders still get the address, and `PayerAddress` or `payerAddress` returns it for a caller's own bytes. The HTTP API has it too, because payments and withdrawals need it.

**Rejected.** Returning the wallet with a zero address: Go prints that as a valid Solana address, which burns the funds.

**Failed attempt.** The node omitted the address and its proof from a read of a wallet with three holders. The SDK then took each answer for a faulty node's, and could not open the wallet at all. An agent needs the address to build a payment,
and an admin to build a withdrawal. Those must work with three operators, above all when a funded wallet has lost a holder. Every existing program would need a new parameter for that, and one that always sends it is as unsafe as today.
`client.TestHTTPReadWithholdsAnAddressWithThreeHolders` is expected to fail.

**Cost.** With two operators down, a program gets no new address by default, nor that of a wallet which has lost its fourth holder. A program that builds its own bytes must use the payer's address.

**Tests.** `client.TestCreationWithholdsAnAddressWithThreeHolders`, `client.TestReadWithholdsAnAddressWithThreeHolders`, `client.TestOpenedWalletWithholdsAnAddressWithThreeHolders`, and their twins in TypeScript.
