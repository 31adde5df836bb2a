# Signatures that cannot settle, and request IDs lost to bad bytes

## Problem

Use against x402 sellers showed three kinds of fault. `fetchPurchase` switched off the stock $1 limit and took the first
offer, so it paid $249, and $10 where $0.001 was offered. It had payments signed and counted that no seller could settle.
And bytes with a correctable defect got a final refusal, which used up the request ID and any approvals.

## Finding invalid bytes before they are submitted

| Option | Result |
| --- | --- |
| One local check for each reported defect | Fixes the examples only. Kept for the mint and the calldata suffix, where it gives a better message. |
| Port the chain checks to TypeScript | Not built: a second copy of the rules, which still cannot see duplicates |
| Let the ledger forget such refusals | Not built: the API promises that a refusal is final |
| A dry run before every payment | Covers every rule. The median of a TypeScript Solana payment rose from 14.4 to 19.7 ms (one run of 300 each, alternating, on a development cluster on a busy machine). |
| A dry run, unless the SDK's own builder is known to fit the policy | Chosen. Ordinary payments keep one round trip. |

Only the four refusals that other bytes can avoid stop a submission. Refusals for a cap or a payee are still submitted,
because admins need them in the history. The cost is that an honest SDK's mismatched bytes leave no record. A dry run does
not know the request ID, so it reports a retry's own bytes as a duplicate; the SDK reads the stored payment before it
rejects anything. Go's `SubmitPayment` stays the plain `PUT`.

## A seller's constant memo

Waiting for a new blockhash allows one purchase of a price per slot, and concurrent purchases still race. The stock
facilitator rejects a second memo. A random compute limit or price gives few bits and changes the facilitator's fee.
A read-only account on the transfer, derived from the purchase ID, cannot collide and needs no loop, so it was chosen. Ten
concurrent purchases under one blockhash settle through the stock facilitator in LiteSVM. Other facilitators are untested.

A wrong guess: a 256-byte memo would exceed the stock limit of 20,000 compute units. In LiteSVM it takes about 600.

## Offers and stored payments

An approval can take a day, so `fetchPurchase` fetches the offer again before it signs. That needs its own loop around the
stock client instead of `wrapFetchWithPayment`. With several offers, a retry prefers the one that its stored payment is
for, because the cheapest may have changed.

An expired payment is no longer sent. This gives up a second delivery by a seller that remembers a settled payload beyond
its expiry. The test of a lost response relied on that; it now changes the blockhash while the old one stays valid, and
another test covers expiry.

An offer with `maxTimeoutSeconds` below 6 [is signed for 7 s](bugs/purchases/short-x402-offer.md).

## The bounds

Transactions that can never execute would count against the caps without moving money, so they are refused as `transaction_invalid`. The bounds are minimums: the nodes see no chain state, and a transaction that passes can still fail.

| Chain | Refused |
| --- | --- |
| Solana | A compute limit below 76 units plus 150 for each compute budget instruction, or a loaded data limit below 165 bytes; for SOL, 150 units and 128 bytes. A v1 message must set both, because both default to 0. A token account as a signer. |
| Base | A gas limit below the intrinsic cost plus 11,756. A `maxFeePerGas` of 0. An authorization that is valid in no second. The zero address or the token contract as the payee. |
