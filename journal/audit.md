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
