# An x402 client in Go, and the tool `fetch_paid`

**Problem.** Only TypeScript programs could buy a URL. An MCP agent could have a transfer signed, but could not give it to a seller.

**The client.** `client/x402` follows the TypeScript client's rules, and writes the two headers itself: the SDK's builders already make both transactions, and a retry must encode stored bytes. So that it cannot drift from the protocol, `sdk/typescript/test/mcp.test.ts` runs it against the stock Express middleware and facilitators, and checks that both SDKs send the same payload and payment identifier for one purchase. No Go implementation of x402 was compared.

| Difference from TypeScript | Reason |
| --- | --- |
| Expiry comes from the cluster's `transaction_expired`, not from `isBlockhashValid` or the local clock. | The Go SDK has no RPC client. On Solana it is an estimate, but it only selects the advice after a rejection, and both kinds of advice forbid a new ID without a check of the chain. |
| A Solana transfer has the reference account also with a random memo. | One rule in `SolanaTransfer`: any memo but the request ID adds it. |

**Private addresses.** The model chooses the URL, and a seller chooses redirects and DNS answers. A check of the URL sees neither, so the check is in the dialer, as for webhooks. The exception is a list of IP addresses with ports. A switch for all private addresses was rejected: one local seller would open the whole network to every redirect. The list also lets a test prove the redirect case with two loopback servers.

**A lost response.** On both chains the stock seller settles, loses its response, and answers the repeated payment with 402. The wallet is charged $0.012345 once, and the agent has no resource. Only the seller can fix that, by keeping responses under the payment identifier, so the tool's error says to stop after three attempts and check the settlement. Go's transport repeats a GET whose reused connection breaks; that sends the same payment, so it is left on.

**Size.** A body above 1 MiB is truncated, not refused, because by then it is paid for.
