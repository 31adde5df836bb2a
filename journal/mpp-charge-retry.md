# An MPP retry repeats the challenge that was signed

**Problem.** With mppx 0.26.0 and `createPurchaseAccount`, a seller's 503 left $0.25 counted, and the retry threw `AlreadySignedError`. The authorization's nonce is the hash of the challenge's `id` and `realm`, each 402 has a new `id`, and the credential must repeat the whole challenge. The cluster stores the authorization, and so only that hash.

**Options.** They were compared by reading mppx's server; only the last was built.

| Option | Result |
| --- | --- |
| Sign again for the new challenge | Two nonces can both settle, so the seller could take the price twice. |
| Rebuild the old challenge from the new one | Its `id` is an HMAC under the seller's key, and covers `expires` in milliseconds. The nonce is a hash of it, and cannot be inverted. |
| Put the challenge in the intent's description | The intent is fixed when approvers see it, and the challenge has often expired when they decide. |
| Encode it in the typed data's whitespace | At 2 bits a byte, the 4,096-byte limit leaves under 1 KB, and a challenge's `request` alone may have 16 KiB. |
| A field of the payment for callers' data | Needs no local state, but changes the API, the log and the state for one protocol, and lets sellers choose bytes in five operators' logs. |
| A store of the caller's | Chosen. |

**Decision.** The store is required, because a default in memory would waste a signature after a restart without saying so. Its key is the nonce, not the purchase ID: concurrent calls each store their own challenge, the cluster picks one authorization, and all read that one's challenge, with no lock. The builder stores before it returns bytes, so a failed write signs nothing. In the test, 8 concurrent calls send 1 distinct credential.

`fetch` drops `Authorization` on a redirect to another origin, which x402's own headers survive. Such a purchase would be signed and never sent, so it is refused first. A redirect that leaves the origin and returns to it is not detected, because `fetch` reports only the last URL; a retry with that URL sends the stored credential.

**Solana** needs no store: its transaction does not depend on the challenge, so a retry answers the new challenge with the stored bytes. The stock seller rejects any memo but its `externalId`, so a reference account keeps two purchases distinct. A seller need not pay the fee, and an agent's wallet often has no SOL, so the transaction is simulated before it is signed. A failed simulation is ignored for a signed purchase, whose own payment may have emptied the wallet. @solana/mpp 0.6.0 does not start under mppx 0.26.0, which has removed the hook `verify`; the test runs it on mppx 0.5.

The exchange with the seller moved from `x402/index.ts` to `seller.ts`, so both protocols have one implementation of waits, approvals and unknown outcomes.
