# A recovery names what it lost, instead of guessing a time range

## Problem

The planner computed when two logs had diverged. The ledger then rewrote and charged every refusal since that time, and discarded every open seal.
The bugs of [forks](bugs/forks) and [recoveries](bugs/recovery) have many corrections of that bound. Both directions were wrong:

| Bound | Effect |
| --- | --- |
| Too early | Refusals that both logs had were charged. One large refusal used up a business's cap. |
| Too early | [A returned signature was lost](recovery-unrecorded-seals.md). |
| Too late | A payment that a lost log had signed read `refused`, with a receipt. No bound exists if that log's approvals are lost too. |
| Any | Admins marked lost payments by having agents send them again. That counted nothing for a closed or missing wallet, or for a second signature. An agent that still ran was charged for payments that nobody had signed. |

The nodes hold the same bytes whether or not the lost log signed a request ID, so no better search could exist. The clients' records, the chain and the dropped logs do know.

## Design

- **A refusal is proof only until the next freezing recovery.** The business stores its event count at that recovery. Earlier refusals read `before_recovery`, and replicas sign no receipt for them. No event changes.
- **The admin quorum signs a list.** Each line consumes its request ID, and is charged once for each transaction ID.
- **The plan lists what the dropped logs have sealed.** Reports carry those seals, three operators sign them into the recovery's entry, and that entry consumes their request IDs.
- **Until the unfreeze, a new request ID gets 409,** in `Apply` too. So `lost_since` decides nothing.

A request ID is charged the largest of three sums: its open payment, its dropped seals and its listed lines. They can describe the same transactions under IDs that
cannot be compared: a facilitator's transaction ID does not follow from the wallet's signature. Adding them would charge each payment of a fork twice. The first version still did that [within a list](bugs/reconciliation/reconciliation-counts-dropped-payments-twice.md).

## Options

| Question | Rejected, by reading unless it has numbers | Chosen |
| --- | --- | --- |
| How do dropped seals reach the ledger? | Only as files that prefill the list: an admin who omits the file opens second signatures. A fourth step after the dropped nodes' `apply`: one more exchange among operators. | The second `inspect` lists them. It does not know which side will be kept, and that side may have run for months, so it stops at 50,000 a log. |
| Are they charged? | Always: one false report uses up any cap. Only if listed: an omission exceeds a cap. Only with proof: a final record holds no agent's signature. | By default. The quorum can waive them, as it can raise the cap anyway. |
| When? | In the recovery's entry, which has no stamp, and so would charge the last surviving day. | At the reconciliation |
| How is a request ID consumed? | A key of its own: one more lookup for every later payment. | A `failed` payment without bytes, under the ordinary request key. That key hashes the wallet's ID, so it binds a wallet that is created again. |
| What do the SDKs return for an earlier refusal? | The refusal with its flag: one node could then forge a refusal for a program that reads only the status. `ErrOutcomeUnknown`: programs retry that for ever. | `FailedError` with `outcome_unknown`, as for a rewritten refusal before |
| Long lists | One change: 2,000 lines already take 44 to 48 ms to apply. Independent parts: a second admin could complete the last one first, which releases held seals. | Each part names its predecessor, and takes a vote only from an admin who sent that. |

Lines need a payee, which the first design lacked: without it `payee_daily_cap` can be exceeded.

The planner lost `RefusalTime`, `ForkRefusalTime`, `OriginBounds`, `DroppedBounds` and the search for the plans between two logs. `lost_since` is now unknown
whenever a missed recovery does not descend from the source's log. That costs admins a longer comparison, and no money.

## Numbers

Measured on a shared, busy machine, three runs each.

| Entry | Time on one replica |
| --- | --- |
| A list of 2,000 (`BenchmarkLargestReconciliation`) | 44, 45, 48 ms |
| A recovery with 50,000 dropped seals (`BenchmarkLargestRecovery`) | 447, 476, 520 ms |
| The reconciliation that charges them | 570, 588, 627 ms |

The last one stalls its shard once, for longer than an election timeout. Steps would bring back the mechanism that this change deletes.

One run on real processes killed both sides of a fork under load, after they had returned 41,014 signatures for mostly the same request IDs. The plan listed 20,012 seals in 8.9 MB, and the
tools took 11 s. Two admins then sent the dropped file too, in 11 parts and 22 s each. The total was $41,028 for payments of $1: the rest had been in flight. 2,400 retries gave no new signature.

## Limits

- A lost payment that no log and no list has counts nowhere, and can be signed again.
- All earlier refusals lose their receipts, however old. `settlement` calls them, and earlier signatures that never settled, `unknown`.
- If a request ID was signed in two other logs, and the admins list only the one that no report has, it counts once.
- A business that only a dropped log had gets those request IDs consumed when it is created again. Nothing forces it to [reconcile](bugs/recovery/copy-with-a-recreated-business.md), and they count only from then on.
- An event's payment now differs after a recovery if it is a refusal, so a consumer sees it again.

[Several of these limits](reconciliation-gaps.md) were removed later.

## Limits of plans and lists

The plan keeps a log that holds every payment and receipt that can exist, and then freezes nothing. It counts an operator as dishonest if it
has no report, or if its replica was rebuilt or moved since the fork. If there may be no such log, the businesses are frozen, and the plan
consumes each request ID that a dropped log has sealed.
If a dropped log has over 50,000 such payments, `approve` asks its node to run `inspect` once more. A report or an approval holds about four
million, in 2 GiB. The plan lacks those of a node without a report, and of a damaged log's lost entries. The files have no limit.

Under another request ID, a lost payment's bytes get `duplicate_transaction` if a dropped log sealed them, if its line has `transaction`,
or if their memo or nonce is the SDKs' for its request ID.

| Key | Value |
| --- | --- |
| `transaction_id` | Optional: the chain's ID or the wallet's signature, in base58 on Solana and in hex with `0x` on Base. Each counts once for its request ID, with its largest amount in the latest list that names it. That of the cluster's own signature does not count again. On Base, `settlement` needs the chain's ID, but a payment that shows `signing` needs its signature: any other ID fails it, and counts again without `transaction`. |

To correct an amount, or to list a payment that you find later, freeze the business again and send another list. If the cluster has signed or refused its request ID
since the recovery, all refusals and signatures up to that list count as before the recovery.
In the API, a list is `POST B/reconciliations`; the SDKs have `Reconcile` and `reconcile`. A call takes 2,000 payments. In a longer list, each
part but the last sets `has_more`, and each but the first names the change ID of its predecessor in `previous`. The business's budget has
`unreconciled` until the last part has taken effect. Keep the lines of a request ID in one part.
The last part pauses the shard for about 1 s for each 100,000 of the business's dropped payments.
