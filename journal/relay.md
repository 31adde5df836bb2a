# The relay: from a signature to a settled payment

## Problem

Of 300 direct Base transfers from one wallet in a second, all were signed and counted, and 3 landed, because they shared account nonces.
A Solana wallet without SOL got a signature that could not execute. The cluster reads no chain and a signed amount stays counted,
so something outside it has to keep signatures from being wasted.

## Decisions

Only the chosen designs were built. The numbers for the others are arithmetic.

| Question | Options | Choice |
| --- | --- | --- |
| 300 a second on Base | One transaction for each authorization: a pool keeps 16 of one account, so about 8 a second with 2 s blocks, or 38 funded keys. Multicall3: 16 batches of up to 150 from one key. | Batches. `settlement` could already read them. 9,001 payments took 214 sends and 1,387 RPC calls. |
| Gas limit | An estimate succeeds even if calls that may fail run out of gas. | Fixed: 50,000 and 100,000 for each call. A simulation drops the calls that would revert. |
| Next nonce | A stored counter needs separate repairs for a reorganization, a lagging server and a copied key. | Read from the chain in each step. Every nonce up to the highest pending one gets a batch, an empty one if need be. |
| Proof that the cluster signed | A read of the payment needs a key with a role in each business. A seal's receipt costs the cluster another round trip. | The address proof and the wallet's signature, checked offline. The relay reads only the manifests from the cluster, at its first start and when a proof names a later key epoch. |
| Rent of a payee's account | A payee can close its account and keep the 2,039,280 lamports, about 180 fees. | The gas key never pays it. The wallet can. |
| Concurrent preflights | A plain balance check passes all of 20 payments of $10 against $30. Holds that reject would report a false `insufficient_funds` after each refused payment. | Holds only delay, with 429. Rejections come only from a read that began after the request. |
| When `Send` returns | At inclusion: 2 s on Base, but a reorganization makes `settled` false. | At finality, from the code of `settlement`. That is about 20 minutes on Base. The transaction's ID is reported before. |
| Cost of that check | The search for an authorization takes 4 calls: 36,000 for a run below. | The relay names its transaction, and a batch's receipt and input are cached: 2 calls for each batch. |
| Development relay | A process with a directory would remember payments that the verifier forgets at its restart. | The same code in the verifier's process, in memory. The verifier got JSON-RPC, so `settlement` has no special path. |

## Measurement

The Go SDK's `Send`, 300 a second for 30 s from one wallet without SOL or ETH, and one payment that waited 15 s for approval. The cluster, the relay and the chain shared
32 cores with unrelated builds, at the load average shown. Anvil 1.7.1 had 2 s blocks, final after two more. LiteSVM was final after 32 slots, 12.8 s.
With faults, the relay got SIGKILL at 15 s and was down for 1 s, and the RPC server dropped every 10th transaction and answered every 20th call with 429.
Latency is from the scheduled start to `settled`. In every run the payee had exactly the sum of the 9,001 payments, and no `Send` had to be repeated.

| Chain | Faults | p50 | p99 | Maximum | RPC calls | Load |
| --- | --- | --- | --- | --- | --- | --- |
| Base | No | 6.1 s | 7.4 s | 7.6 s | 1,387 | 44 |
| Base | Yes | 6.8 s | 9.4 s | 10.0 s | 1,469 | 91 |
| Solana | No | 12.8 s | 13.2 s | 13.4 s | 11,487 | 24 |
| Solana | Yes | 16.9 s | 21.5 s | 29.0 s | 11,886 | 58 |

## What failed, and what is untested

- The first store created its directories without syncing their parents. A test with simulated power loss lost the whole state, gas keys included.
- Budgets were a TOML table keyed by business. The shared decoder rejects uppercase keys, which IDs may have, so they are a list.
- `Send` reported `expired` for a payment sealed before a recovery, where `settlement` says `unknown`. Only lists have `may_have_other_signature`, and the relay has no key to read them.
  The SDKs now list the payment after each final outcome other than `settled`, which costs settled payments nothing.
- An expired Solana payment was charged its fee, so an RPC outage used up budgets. An unfunded authorization kept `max_fee` reserved until it expired: 1,000 of them would hold
  0.1 ETH against every business, at no cost. A failed simulation now releases the reservation. On Solana the signature has left the process, so the reservation stays.
- No signature covers `created_at`, which starts the search of Solana's history. In the delivery's ID it would let one payment be charged many times. So a result keeps
  the first sender's value, and a sender with an earlier one gets `unknown` instead of `expired`.
- Nothing has run against a public network. The token on Anvil is our own contract with USDC's EIP-3009 interface, so the gas limit is not confirmed against the real one.
- LiteSVM has no slots, finality or history. The tests' RPC server adds them.
- With real finality on Base, 300 a second keep 360,000 deliveries open. That was not run.

## Fees and gas keys

- **The relay pays only fees, and only for the cluster's payments.** A request needs the wallet's signature and the operators' proof that the address
  belongs to the business. On Solana the gas key signs one USDC transfer of that wallet as its fee payer. On Base it signs calls of Multicall3 without
  a value, each with up to 150 authorizations. No command moves its funds elsewhere, so keep its balance small.
- **Fees.** Solana's priority fee follows recent blocks, and is fixed once the payment is signed. On Base the fees rise by an eighth every 10 seconds
  without a block, up to `max_fee`. Each transaction is sent again every second.
