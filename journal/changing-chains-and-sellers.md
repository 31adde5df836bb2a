# Block times and offers that changed outside the project

Three kinds of payment were signed and counted under default settings, and could not settle. Each came from a fact about the outside that had been true, and had become a constant.

## Block times

Solana's slots went from 400 ms to 200 ms (SIMD-0525), so a blockhash lasts 30 s. The SDKs let bytes be signed for 35 s. After a pause of three nodes for 31 s, both returned a transaction that was 156 slots old. Base's blocks went from 2 s to 200 ms.

| Place | It assumed | Now |
| --- | --- | --- |
| Both SDKs | 35 s to sign | 50 measured slots from the request for the blockhash, and at most 10 s |
| The relay's check for a stopped server | 30 s is half a blockhash's lifetime | 75 measured slots |
| The relay's `retry_after_seconds` on Base | A block takes 2 s, so clients slept up to five times the remaining wait | The finalized block's time |
| The ledger's limit on repeated bytes | 45 s | Without `valid_until`, one signing timeout, from entry version 6 |
| Settlement's search for a backdated Base block | 21,600 blocks are 12 hours; they were 72 minutes | 12 hours by the blocks' times |
| Settlement's search for a blockhash | 20,000 blocks are over two hours; they were 67 minutes | Two hours by the blocks' times |

The limits of 90 s and 3 minutes, after which a transaction counts as expired or a hold ends, stay. They are upper bounds, which faster blocks only make more cautious. The test chains have blocks of 200 ms. The mock chain of `cuvane dev` keeps blocks of 1 s and a lifetime of 60, so it accepts bytes for twice as long as mainnet.

Options for the SDKs:

- **A smaller constant.** It breaks again at the next change.
- **`lastValidBlockHeight`.** The cluster cannot see the chain, and `valid_until` is a time, so a height needs a rate anyway.
- **The heights of successive answers.** A command makes one payment, and has no earlier answer.
- **`getRecentPerformanceSamples`,** chosen. It costs one call a minute for each server. It counts slots, of which there are at least as many as blocks, so it errs on the short side. A slow measurement extends nothing, because slots can speed up within one lifetime. Where the method is missing, or the builder has no server, 10 s applies, which leaves a margin down to slots of about 70 ms.

The cost is that an outage of 10 to 35 s now takes a rejection and a second build for each waiting Solana payment, and that prebuilt bytes fail after it. Relayed payments already worked so at 8 s.

A second cost was overlooked: TypeScript built all bytes of a burst before their turn in the client's queue, where they expired, and 6,844 of 25,000 simultaneous payments ended unknown. A `Wallet` now has at most 1,024 payments between build and answer, which by calculation allows 4,096 a second at 250 ms each.

The relay sends a dropped transaction again each second, so it now has 30 attempts instead of 60. In the test that drops every second transaction, rate-limits the server and kills the relay, the slowest of 301 payments executed at an age of 57, 59 and 75 of its 150 slots on two idle cores. Sending every 2.5 slots gave 50, 62 and 64. On a machine with four runnable threads for each core it made things worse, 123 and 134 with one failed run, against 84 to 108, because the server is then the limit. So the interval stays. Under that load one run with the unchanged interval hung. The guess was an expired payment, but the chain and its faulty proxy shared an event loop with 300 SDK calls. With nine busy processes on the test's two cores, the chain got 13 transactions in 12 s, the restarted relay's first call timed out, and the remaining calls kept the process alive. On their own threads under the same load, the slowest payment executed at an age of 77 slots. When the process got only 15% of a core, the relay's restart alone took 20 s, and payments did expire. So the test's blockhashes no longer age while its main thread waits for a core. Two runs under such load then took 86 and 129 s, with ages of 51 and 54 slots, against 58 on cores without added load.

Pauses of three nodes for 5, 12, 28, 35 and 60 s, under 16 sequential payers of both SDKs with slots of 200 and 400 ms, left all 2,586 payments signed, and none sealed more than 5.3 s after its build. One was sealed just before the pause of 35 s and returned after it, which only its 400 ms slots let it survive. No deadline prevents that, so it is a known issue.

The ledger cannot measure. Bytes without `valid_until` can still be sealed 30 s after their evaluation, and the manual says so. The first version of the rule also applied 30 s to bytes with a `valid_until`. The simulation showed that this overrides a caller's own deadline, and leaves a client that trusts it without an answer. So such bytes keep the limit of 45 s, and a caller that repeats them with a later `valid_until` vouches for them.

## MPP's fifth account

MPP allows only the seller's memo, so equal purchases under one blockhash had a further read-only account in the transfer. The Rust seller of pay-kit requires exactly four. Only the compute budget is left to vary. pay-kit's sellers allow a limit of 200,000 and, when they pay the fee, a price of 10,000.

- **A wide range of limits** leaves too few units for a long memo.
- **A hash of the request ID** into 262,144 budgets makes two of 100 simultaneous purchases collide with a probability of 2%.
- **A counter with a random start,** chosen, over 2,048 limits and 128 prices. One process does not collide with itself, and two purchases of different processes do once in 262,144. The cluster then rejects the second's bytes, and its ID stays unused. The fee rises by at most 26 lamports.

x402 keeps the account: `@x402/svm` and pay-kit's Rust verifier accept it.

## Terms of an offer

An allowlist of `extra`'s keys would reject every seller that puts an order number there, and neither protocol marks a field as critical. So the clients know the fields that change the bytes, from the MPP drafts, pay-kit and `@x402/svm` 2.33: `splits`, `transactionVersions`, `ataCreationRequired`, `assetTransferMethod`, `tokenProgram`, `decimals`, `confidential` and `channelCharge`. A future field of that kind needs a new case in `client/x402/testdata/offers.json`, which all SDKs' tests read.

The Go client had the opposite fault: it decoded everything strictly, and rejected a description in Latin-1. It now decodes a value only if the payment depends on it, and repeats the rest byte for byte, because the seller compares it. A memo that is no valid Unicode is not payable, since its bytes are signed.

## The check of the funds

The facilitator of `@x402/svm` 2.27 requires two compute budget instructions and then the transfer to the payee's associated account, allows only memos and Lighthouse after it, and simulates the result. So nothing in the transaction can create that account, and a payment to a payee without one cannot settle. Only `fetch_paid` checked that, and the balance. The check is now in the x402 clients. MPP on Solana already simulates its transaction. TypeScript's Base adapters know no server, and check nothing.

On Solana the check runs beside the builder's own reads, so a purchase that passes has no further round trip in a row. On Base it precedes the build, which reads nothing and starts the authorization's validity. A server that gives no balance counts as unable to answer the whole check, whatever it says about the payee. The mock chain of `cuvane dev` has no `getTokenAccountBalance`, so Go and TypeScript check nothing on its Solana side.

Options for concurrent purchases of one Go client or one Python wallet:

- **One purchase at a time.** A slow seller delays all others, even with ample funds.
- **Subtract the open purchases, and reject.** The balance may already show one that has settled, which then counts twice.
- **Subtract them, wait and check again,** chosen. A purchase registers its amount before it reads the balance, so each other one is in the sum, is in the balance, or counts this one. It waits only if the balance covers it alone and not the sum. Of 20 simultaneous purchases with funds for five and a half, five are signed.

A relay keeps its own holds, and answers `overloaded` for them. That counted as no answer, and now makes a purchase wait too. The oldest purchase passes if no other has, or a relay that stays overloaded would make them wait for each other until their timeouts.

A hold ends with the seller's answer, or with the call. A seller that settles later, another process, and TypeScript, which keeps no holds, are not covered.
