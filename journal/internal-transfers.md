# Internal transfers

## Problem

A top-up from a treasury wallet was an ordinary payment. The treasury had to list every wallet's address, and the money used the business's cap twice: under a cap of $500, 18 top-ups of $10 left $7.39 of the $187.39 that remained.

## Naming the target

| Option | Why not |
| --- | --- |
| Recognize the payee's address | It needs an index from addresses to wallets, built for all existing ones at the upgrade. An agent could not tell which caps apply. |
| A field of the intent | A `state.Payment` holds two intents and fills its size class. Digests, receipts and three SDKs cover the intent. |
| **`payee_wallet` beside the intent** | Chosen. The intent keeps the address, so approvals, receipts and signers' deny rules are unchanged. Each replica only compares that address with its own record. |

The first request of a request ID decides the class, and a retry with another `payee_wallet` gets the stored payment. A 409 was rejected: no receipt covers the field, so one node could fake a conflict, and a caller might then pay again.

## How money could leave

| Way | What stops it |
| --- | --- |
| An outside address beside a real wallet's ID | The address must equal the ledger's. That covers other chains, and wallets without a key yet. |
| Another business's wallet | The ID is looked up in the source's business. |
| A key that too few operators hold, or that is abandoned | Four holders, as the SDKs require for funding |
| A frozen or closed target | Refused. Its policy is no part of the payment's policy version, so the seal checks it again. For that reason such a payment is never pinned or predicted. |
| Out of a group, to a wallet with laxer caps | A source in a group pays only that group. |
| Fees and rent, by passing money back and forth | They count in the business's and the group's fee caps. |
| A refund of an amount that was never counted | The charge records that it was internal. |

A lost payment's line has no `payee_wallet`, so it counts as spending. That errs on the safe side for at most a month. The audit takes the target's policy at any time since the evaluation, and does not check its holders.
