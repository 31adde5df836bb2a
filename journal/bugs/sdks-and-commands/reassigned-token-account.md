# A payment went to a token account that another key owned

**Found by** a model that tested outside services and formats.

**How it showed.** After the payee's associated account had got a new owner through `SetAuthority`, `send` was `settled` and `withdraw` exited with 0. The other key owned all 1,000 USDC.

**Cause.** The relay decoded the payee's account and checked only its state. It checked that the payee is no token account only when the associated account was missing. The command line never read the account.

**Fix.** `FetchPayeeAccount` makes both checks for every payment: in the relay's preflight, in `withdraw --rpc-url`, and in `pay` and `mcp` with a Solana RPC server. The SDKs' builders and Go's x402 make them with `RPCURL` or `rpcUrl`, and TypeScript's x402 and MPP with the server that they already had. A retry of a signed payment still returns it. A builder with only a source of blockhashes cannot check: an idempotent creation of the account would make the chain check, but it counts as rent, and facilitators reject it. An owner that changes between the check and the block is not noticed.

**Cost.** One more RPC call a second for each payee in the relay, and two for each payment of the command line, and three for each of an SDK.

**Tests.** `relay.TestPayeeMustOwnItsTokenAccount`, `client.TestBuilderPaysOnlyAnAccountThatThePayeeOwns`, `x402.TestOfferWhosePayeeLostItsAccountIsNotPayable` and `unsettleable.test.ts`.

`client.TestBuilderWithOnlyBlockhashesPaysNoReassignedAccount` is an expected failure for what remains open.

**Undone.** 011989b0 made a builder without an RPC server an error, unless its caller opted out. That was the form of both SDKs' released quick starts, so every such program failed on each payment, in Go only at run time.
So did 16 reproduction programs of earlier bugs. The old bug needs a payee that has signed its own account away, and was judged the smaller harm. The guides and both examples now pass an RPC server.
