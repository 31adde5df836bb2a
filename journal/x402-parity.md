# x402: complete what the stock client completes, and sign nothing that cannot be sent

## Problem
A seller that requires the standard `payment-identifier` extension got a signed, counted payment and answered 400 on every retry. To find the rest of that kind, we read
@x402/core and @x402/fetch 2.27 and 2.36, and the latest @x402/evm, svm and extensions. `stock-parity.test.ts` pays each seller with both clients and compares the requests and responses.

## Results
12 of its 19 cases failed before the change.

| Case | Before | Now |
| --- | --- | --- |
| Required payment identifier, on each chain | Counted, never delivered | Paid |
| Another required extension | Signed | Nothing is submitted |
| A streamed body that fails after an early 402 | Signed | The body is read first |
| A 303 after the payment, with `redirect: "manual"` | Unknown outcome on every retry | The response is returned |
| A `Request` with a referrer | Sent without it | Sent with it |
| Numeric amount, timeout as a string, `payTo` with a wrong checksum, 151 offers | Refused | Paid |
| Version 2 only in the body; a body above 1 MiB | "is not x402"; read without a limit | The error names the cause |

## Options
| Question | Options | Choice |
| --- | --- | --- |
| The identifier | Random, as in the stock helper; a hash of the wallet and purchase ID; a hash that includes the signature | The last. A random one differs on a retry, and anyone can guess `order-17` and use its identifier first. |
| Version 2 only in the body | Pay; name the missing header | Name it. The stock client refuses too, and a seller that omits one header may not read the other. |

## Differences that remain
The cluster signs no Permit2 message and no amount of zero. An offer whose `extra.chainId` or `extra.verifyingContract` contradicts its asset, or whose `assetTransferMethod` is unknown, is refused, where the
stock client ignores those fields: such a seller may verify something else, and the payment would be counted and not delivered.

## Rules of a purchase

| Part of the offer | Condition |
| --- | --- |
| Price | At most `maxAmount`. The default is **$1**, as in the stock client. |
| Payee and price | The wallet's policy allows them. If it allows none of the 100 cheapest offers, the cheapest gets a `RefusedError`. |
| `extra` on Base | EIP-3009 under USDC's own EIP-712 `name` and `version`. Permit2 and other domains are not supported. |
| `extra` on Solana | A `feePayer` other than the wallet, and a `memo`, if any, of at most 256 bytes |
| `extensions` | None is required but `payment-identifier`, which the schemes supply. It is the same on every retry. For another extension, use your own client. |

- `fetchPurchase` reads the request's body into memory first, so that it can send it again with the payment.
- A Base authorization is valid for the seller's `maxTimeoutSeconds`, but at most 10 minutes and the policy's
  `max_authorization_seconds`. The reference facilitator rejects one with less than 6 seconds left.
- With a seller's memo, the Solana transfer lists one more read-only account, derived from the purchase ID, so that
  purchases under one blockhash have different bytes.
- A retry sends the same payment. A seller that has settled it cannot charge again, but decides whether to deliver again.
  An expired payment is sent too. If the seller rejects it with 400 or 402, `fetchPurchase` throws `UnusablePaymentError`;
  on Solana, this needs the RPC method `isBlockhashValid`. If the seller's fee payer or memo has changed, the retry
  throws that error and sends no payment.
- Nothing is signed for a challenge with less than 6 seconds left, or if the seller expects the payment in `Authorization`
  and the request already has that header.
