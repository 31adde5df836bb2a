# Unlisted payees and agent limits

## Problem

A $0.001 purchase from a new seller needed an edit by the admin quorum. In a shared wallet, one agent used up the cap and canceled another's payment.
Both need a cap on a part of a wallet's payments that is as exact as the daily cap, and costs other wallets nothing.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which caps hold an open payment? | Derive that from the current policies; or store it at each evaluation | Store it, as `policy.Scope`, in 4 bytes of such payments only. Deriving would release a reservation from a cap that never held it, unless each edit of a shared list visited all the business's open payments. A seal needs current policies, so the stored scope is right whenever money is charged. The cost: a waiting payment whose payee becomes listed holds the unlisted cap until its next evaluation. |
| A payment went to the approvers, and the cap has room when they have decided. | Classify it again; or keep it outside the cap | Keep it outside. Otherwise yesterday's approved payments would use up today's automatic ones. |
| Where are an agent's totals? | In the wallet's counters; or one key for each agent | One key. Totals outlive their agents, so with a key for each task the counters would grow without bound, and each flush rewrites them. The single unlisted total is a tagged field of the counters. |
| Does a new limit count earlier payments, as the other caps do? | Track every agent of every wallet; or only those with limits | Only those. Tracking all would add a read and a write to every payment. |
| What does a rotation do with totals? | Move them; copy the larger; add them | Add them, and leave them with the old key too. Moving resets a key that is added again. Copying the larger loses payments when both keys were in use. Adding alone counts twice after A to B to A, so the old key stores its successor, and a rotation takes the larger total if a chain of up to 16 successors connects its two keys. |
| Whose totals does a lost payment raise? | Nobody's; every limited agent's; the one that its line names | The named one, and such wallets require the name. Charging all would end every task's budget for good, with up to 2,000 × 1,000 writes in one entry. The charge and its corrections also reach up to 16 successors, because admins may rotate between a recovery and its reconciliation. |
| What does a `PUT` with another agent's request ID get? | Its own namespace of IDs; or a 409 without details | The 409. A namespace would let one ID be signed twice after a rotation or a removal of the limits. The rejection is remembered, or its replay could complete the other agent's approved payment once the limits are gone. |
| `"agent_limits": null` | Accept it, like other maps; or reject it | Reject it. It was malformed under entry version 3, also inside a creation, and a null cap must not mean no cap. |

A payment's event can follow a rotation that its seal preceded. So `audit verify` and a recovery order an agent's payments by policy version, not by event, and check its caps at the end.

## Cost for other wallets

`ledger.BenchmarkPayments`, before and after the change, on a machine with other load. The last four pairs ran at the same time, on four cores each.

| Figure | Before | After |
| --- | --- | --- |
| Log bytes; state bytes for each payment | 349.6; 305.2 | 349.6; 305.2 |
| Allocations in a run | 3.25 million | 3.25 million |
| Serial ns for each payment, in six pairs | 4,749, 5,236, 8,629, 6,965, 5,908, 6,603 | 5,089, 5,103, 8,186, 7,169, 6,389, 6,682 |

The pairs differ by -5% to +8%, and by +2% on average, so they cannot resolve a small cost. In one CPU profile of each, the four changed functions took 0.98 s of 7.17 s of applying before, and 0.92 s of 6.76 s after. No sample was in a new function.

## The relay at 300 payments a second

The relay's test sent two bursts of 150, and the program behind the figures in `relay.md` was not kept. A paced TypeScript test passed, but showed nothing about the rate: one event loop ran the SDK, the proxy and LiteSVM,
was 98% busy, and needed about 15 s for 1,200 payments almost without faults. It was dropped for `e2e.BenchmarkRelayUnderFaults`, which runs the chains in their own process. One run of 30 s on eight cores for each chain:

| Chain | Paid exactly once | Dropped transactions | Median | Maximum |
| --- | --- | --- | --- | --- |
| Anvil, final after 4 to 6 s | 9,001 | 29 | 6.8 s | 9.7 s |
| LiteSVM, final after 12.8 s | 9,001 | 1,003 | 13.0 s | 17.0 s |

## What failed, and what remains

- A recovery's check of the new totals was written but not called, and every test passed, because they held only honest states. The linter found it. A test now forges each total.
- The fast encoder of signed payments dropped `unlisted_payee`. Its property test found that.
- New seeds showed that the ledger's model did not restart a blockhash's age with new bytes. The ledger was right.
- The first version took the larger total whenever the new key had any successor. On real nodes, A paid $60 and was rotated to B, C paid $40 and was rotated to A, and A then passed its cap of $100. A repeated rotation from A to B doubled B's total instead. Only a chain of successors proves that one sum includes the other. One total for all rotated keys would be exact, but a key that is added again would share its successor's budget.
- After a rotation, the new key got a 404 for the old key's payments, so a retry with the same request ID never ended, and a new ID would have paid twice. A payment now also belongs to the first successor of its agent that is in `agents`.
- The SDKs reported another key's request ID as `not_found`. They now name the conflict. The outcome stays unknown, because a 409 has no receipt and the agent cannot read the payment.
- A total counts too much in four cases: a circle has more than 16 rotations; a rotated key is added again, pays, and is merged with its successor; a seal that a recovery discarded is reconciled on a later day; the first payment of a rotated key that was added again is lost, and so counts for its successor too.
- A lost payment was first charged only to the first listed key of its chain. A repeated policy edit that listed the old key then gave either that key or its successor the amount again.
- A limited agent can still learn that a request ID or some bytes are in use, and read the wallet's policy and totals.
- Only `TestScopedCapsHoldThroughRotationsApprovalsAndRestrictions` models rotations, and the black-box check has no `required_approvals`.

## Edits and rotations

A payment to an unlisted payee shows `"unlisted_payee": true`. If its payee is listed or removed meanwhile, an open payment leaves or enters the cap when it is evaluated again.

`agent rotate` adds the totals to the new key's, and gives it the limits unless it has its own. Rotating back, through up to 16 keys, counts nothing twice unless a replaced key was used again meanwhile. A policy edit that swaps keys moves no total.
An agent with limits reads, lists and cancels only its own payments, and those of the last 16 keys that it replaced. Another's is a 404, and a `PUT` with its request ID a 409, which the SDKs report as an unknown outcome, so give each agent its own ID prefix. Agents without limits still see and cancel all.
