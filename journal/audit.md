# Getting three operators to sign one history

## Problem

Each business has a hash chain over its events, and each replica stores only the latest head. While payments continue, three replicas are never at the same event when asked.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Store the head with every event | 32 more bytes a payment, on every node, for ever. |
| A log command that makes each replica sign at one index | A read would write to the log, and signatures would need a path back through the leader. |
| Each operator signs its own current head | Three different statements, and a tail of events that fewer than three have signed. |
| Recompute an old head from the first event | Time in proportion to history, for each call. |
| The caller names a head, and the operator extends it by its own later events | Chosen. It reaches the operator's current head only if it was right, so the cost depends on its age. Nothing is stored. |

The export therefore collects its signatures first, and reads the events afterwards.

## Other decisions

- The file holds only stored bytes. A decoded copy beside them would be read by people and signed by nobody, so `verify --events` decodes, and writes its file only on success.
- Agents' signatures are not in the events, where they would add 64 bytes and a timestamp to each payment. The archived log has them, and `audit replay --export` ties the two together.
- Events are in the order of openings and not of evaluations, so a cap cannot be checked against a running total under the current policy. The highest cap among the day's payments is a sound bound in any order.

## Measurements

200,000 payments of one wallet, on a shared 32-core machine at a load average of about 60; three runs each.

| Step | Time |
| --- | --- |
| Export, 61 MB | 3.1, 2.3 and 2.8 s |
| Verification, one goroutine for each signature | 11.8, 9.5 and 13.3 s |
| Verification in batches of 256 signatures, at a load average of 46 | 6.5, 7.0 and 2.5 s |

The two rows were not timed alternately and the load differed, so the gain from batching is not established.

## What `audit verify` checks

| Part | Check |
| --- | --- |
| The whole | The events form a hash chain whose length and head three operators signed, each from its own replica. A changed, dropped, repeated or reordered event breaks it. |
| A wallet's address | Three operators signed it for this business and wallet. |
| A change | A platform key signed the first policy and each suspension or resumption, an admin a freeze (or a platform key that of the business), and a quorum of the admins in force any other change. The signed requests have the change's content, count once and within 7 days, and versions have no gap. The policies after a rotation or a closure are exactly those that it implies. |
| An approval, retraction, rejection or cancellation | Its key signed it for this payment and intent. A record keeps each approver's latest retraction and latest retracted approval. The payment's request ID becomes final only once. |
| A passkey's request | Its assertion is valid for that request and origin. It counts only while enrolled, once for its person, and not for a change that needs key files. |
| An unsealed payment that failed with `outcome_unknown` | Its business was frozen. After an earlier release's recovery, it may replace a refusal of its request ID. |
| A reconciliation | The admin quorum signed its list for the frozen policy in force. No payment under a later policy is sealed with a request ID that it or a dropped log consumed. |
| Any other signed or failed payment | The policy versions that it names were in force when it was sealed, and no suspension was. They allow its agent, payee and amount, and it has the approvals that they require. Its bytes do what its intent says. The wallet's total for the day, under that version and earlier ones, is within that version's `daily_cap`, and likewise for `unlisted_payees` and `agent_limits`. |
| A withdrawal, instead | The admin quorum authorized it under the policy versions in force, less than 24 hours before. It is signed once, and its bytes do what they authorized. |
| A signed payment | Its signature is valid for the wallet's address. Otherwise it counts as `failed`, as in the API, and `verify` says so (`invalid_signatures` with `--json`). |

An export covers the history up to its start, and holds one page of records in memory. `verify` reads the file once;
its memory grows with the changes, the payments that a person decided, and each wallet's days with payments.
