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
