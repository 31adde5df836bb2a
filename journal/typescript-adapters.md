# TypeScript adapters: one purchase, one payment

## Problem
The stock x402 schemes build new bytes on each try: a random memo on Solana, and a random nonce and a new
`validBefore` on Base (read in @x402/svm 2.27 and @x402/evm 2.34). A plain signer would sign each try.

## Options
| Option | Result |
| --- | --- |
| Cache payloads in the process | Rejected without building it: a crash or a second process pays again. |
| Derive the request ID from the bytes | Rejected without building it: new bytes give a new ID. |
| A signer with the caller's purchase ID | Built. It works on Solana, where a modifying signer may return the stored bytes. On Base, `signTypedData` returns only a signature, and the stock scheme would pair it with its new nonce, so the account can only throw. A signer also cannot build fresh bytes after an approval. |
| An x402 scheme with the caller's purchase ID | Built, and recommended. It owns the whole payload, so it returns the stored one on both chains, and rebuilds after an approval. |

The cluster is the only store: a second `PUT` with other bytes gets 409, and a `GET` returns the first. In the tests,
12 concurrent tries get one payload on each chain.

## What the libraries' sources changed
- `wrapFetchWithPayment` rethrows a scheme's error as a plain `Error` without a cause, so an unknown outcome reads
  "Failed to create payment payload". `fetchPurchase` recovers the original through the client's hooks.
- The stock Solana scheme prefers the seller's `recentBlockhash`, which is stale after an approval. The adapter drops it.
- The cluster does not evaluate a retry's bytes, so the kit signer compares their payee and amount itself.
- `JSON.parse` rounds a `max_fee_wei` above 2^53, and a read-modify-write of the policy would store the rounded value.
  Node 20 gives a reviver no source text, so the SDK uses lossless-json.

## A failure
The stock Solana facilitator rejected every payment as `signature_invalid`, although LiteSVM accepted the signer's
transactions. It imports the payer's public key as non-extractable, @solana/kit 8.6's `verifySignature` throws for such
a key, and the facilitator catches that as an invalid signature. A key and signature made by kit alone reproduce it.
The tests make imported keys extractable; the verification itself still runs. Buyers are not affected.
