# The promise checker

## Problem

The checker must find a cap overrun of one micro-dollar and a refusal with room left, never raise a
false alarm, and handle 60 million payments.

## Options

| Option | Verdict |
| --- | --- |
| Search for a linearization (Porcupine) | Not built. The search is exponential in concurrency, and one wallet at 10,000/s and 100 ms has 1,000 calls in flight. |
| Bound usage with client times only | Not built. It is sound, but blind within one latency: those 1,000 calls could all have taken the room. Midnight and sliding windows would need a model of the cluster's clock as well. |
| Take `created_at` and `decided_at` as a witness | Chosen. |

The answers carry log time, which is monotonic in a shard. The checker first verifies that it is near
client time and agrees with the order of calls. A cluster that lies within those bounds has only named
another legal order. The blind window shrinks from one latency to one millisecond. Log time stands still
after a clock jumps back, so instants are pairs of log time and client time.

Three passes cover each of the six limits, each a sort and prefix sums:

1. Seals in order, against the cap of each seal's own policy version. Seals that tie in time and version
   share a cap, so this pass is exact.
2. Each reservation against the payments that certainly counted. This finds pending approvals that were
   left out of a cap and never signed.
3. Each refusal against the payments that possibly counted.

All calls for one payment fold into a 160-byte record without pointers, and contradictions are reported
as they arrive. Transactions are rebuilt from the seed. Signatures are verified one by one with
`crypto/ed25519`: a batch equation is cofactored, so it would accept some that the chain rejects.

## Evidence

- A naive model cluster with reordering, lost messages, edits, approvals, midnight and a frozen log
  clock raises no alarm in 150 seeds, and each of five bugs planted in it is found.
- `policy-rules.json --rate 1000` against the real cluster gave 81,769 refusals with 12 different
  reasons and 2,336 edits, and no violation.

## Limits

The window slack (5 minutes or 1 hour, 250 ms or 15 s) and the 32 exactly tracked payees mirror the
ledger's inexact cases. They weaken only the check of refusals, never that of overruns.

## What counts as a violation

| Promise | Violation |
| --- | --- |
| P1 | A signature that does not verify. One for forged bytes, for a payment that its policy version forbids, or without enough approvals from distinct approvers. An answer without three distinct signers. |
| P2 | Sealed amounts one micro-dollar above any dollar cap, or one payment above the rate. A reservation that did not fit beside the others. A final budget that differs from the history. Timestamps that contradict the order of calls. |
| P3 | Two different final answers, a final payment that is later open or missing, or two contents under one request ID. |
| P4 | A signature despite a later version, a suspension or a denial that was acknowledged before the request was sent, or while it still waited for approval. A lost edit. |
| P5 | More than 2 s of waiting outside an outage. A refusal whose reason does not apply, or a cap refusal while there was provably room. |

On a local cluster, a node is down from a fault until the fault ends and the node reports ready. A node
that no fault touched counts as up, whatever it reports. With `--cluster`, faults are unknown, so a
node is down whenever `/readyz` fails. With several nodes, an operator is up only while all of them are.
The checker sees only what clients see. It cannot find a signature that no client received, or tell
whether the signers that an answer names really signed. A wrong cap refusal is missed if other payments
of the same millisecond could have taken the room, or if a rolling window's last bucket could have.
