# Settlement, MCP and test networks

**Problem.** An authorization that expired unused looked paid in `export`. A wrong "expired" is worse than no answer, because the user then pays again.
Nothing here was run against a public RPC server. The formats come from providers' documentation, solana-go's source and EIP-3009 contracts.

| Option | Verdict |
| --- | --- |
| Solana: `getSignatureStatuses` | Rejected. A facilitator's signature is the transaction's ID, and the cluster never sees it. The account's history serves both shapes. |
| Solana: match by memo or amount | Rejected. A seller's memo can be constant, and prices repeat. Whole messages cost one download for each transaction. |
| Solana: expired if `isBlockhashValid` is false | Wrong alone. It is also false for a blockhash that is too new, so the block must be later than the signature. |
| Solana: search, then ask for validity | Has a race: the transaction can be finalized between the calls. The search is repeated up to the slot of the answer. |
| Solana: search only the minutes after the signature | Rejected. A blockhash expires after a number of blocks, and a halt makes that any length of time. |
| Base: settled if `authorizationState` is true | Wrong. Two payments can share a nonce, so the events and the input decide which one used it. |
| Base: replaced if the account nonce is used and there is no receipt | Wrong. A server that pruned its transaction index gives the same answers. It needs the other transaction's receipt. |

**Concurrent rows.** The RPC calls were the suspect, but plain `export` was slow too: it read each new wallet's address with one call, in sequence. Both commands now
format 1,000 rows at a time on 32 workers. A wallet's payments stay in order, because they share a Solana history or EIP-1559 nonces. Listing all wallets first would
have made a small export slow, and JSON-RPC batches would have helped only `settlement`; neither was built. The runs alternated on a loaded 32-core machine, and the mock server answered in 20 ms.

| Work | Sequential | Concurrent |
| --- | --- | --- |
| `export`, 100,000 payments of 40,000 wallets, identical files | 72, 73, 75 s | 8, 16, 9 s |
| `settlement`, the same payments | 2,000 rows in 20 s, then stopped | 35 s |
| `settlement`, 300 expired authorizations of one wallet | 6.6, 7.0, 6.6 s | 0.41, 0.44, 0.36 s |

Within one Solana wallet, expired payments and a facilitator's transactions are still checked one at a time.

**Test networks.** The manifest names the Solana network, not a mint, because the network also fixes the genesis hash and the x402 names. The field is omitted for
mainnet, so no cluster ID changes, and an older node rejects a devnet manifest as having an unknown field. The Go SDK passes the network to `SolanaTransfer` in the
context. A field would have made every agent configure it, and a type switch would have missed a builder that wraps it.

**MCP.** `docs/agents.md` warns against letting a model choose the ID of a retry, and a tool has no other source for it. Deriving the ID from the payee and the amount
would merge two real purchases. So the ID is required, every error says to keep it, and the caps bound the loss.

## Evidence and calls

| `settlement` | Evidence, from finalized blocks only |
| --- | --- |
| `settled` | The transaction succeeded and, for a token on Base, has a `Transfer` event with the payee and the quantity. For an authorization: USDC's events also show its nonce, and the transaction's input has its validity and no other for that nonce. |
| `reverted` | The transaction failed on the chain. No USDC moved. |
| `expired` | Solana: the blockhash is invalid at least 5 minutes after the signature, and neither a lookup by ID nor the history of the wallet's USDC account has the transaction. That history reaches an hour before the payment or the account's creation, and the server has blocks from that hour. Base: the nonce is unused in a block at or after `valid_before`. |
| `replaced` | Base: the named transaction used the nonce for another transfer. For an account nonce, it is another payment of the wallet. |

A `failed` payment is checked like a signed one. One with `outcome_unknown`, and a refusal with `before_recovery`, is `unknown`, because other bytes may have been signed for it.
It is `settled` if a transaction that the admins listed for it has succeeded.
A payment that was sealed before a recovery is likewise `settled` or `unknown`. Lists mark it with `may_have_other_signature`.

Up to 32 calls run at a time, for different wallets or EIP-3009 authorizations. After a rate limit, new calls wait while the rejected ones are retried. A limit that outlasts 30 seconds gives `unknown`.

| Payment | RPC calls |
| --- | --- |
| Solana, the wallet pays the fee | One for each 1,000 transactions of the wallet since the oldest payment, and about 15 for an expired payment |
| Solana, a facilitator pays the fee | Also one `getTransaction` for each of those transactions, because only the message identifies the payment |
| Base | About four, and a cached search for blocks by time. The server needs the finalized block's state, the blocks from half an hour before the payment on, and `eth_getLogs` over 500 blocks. |
