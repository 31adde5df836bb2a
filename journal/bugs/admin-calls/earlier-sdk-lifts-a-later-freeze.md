# The TypeScript SDK of 6de847a lifted a freeze that followed `startedAt`

**Found by** running that SDK's own tests against the current nodes. "An unfreeze does not lift a freeze that was repeated after startedAt" got no rejection.

**Cause.** Reads now return `freeze_id`, and that SDK sends unknown fields back. So a read after the later freeze gave the edit that freeze's ID. The
nodes ignored the query `freeze_id`, with which the SDK says that the admin decided earlier. The Go SDK drops unknown fields, and was rejected.

| Option | Result |
| --- | --- |
| Reject every unfreeze with that query | The earlier command line always sends it, so it could lift no freeze. |
| Return `freeze_age_ms` again | It brings back the comparison of clocks that [the IDs replaced](../../compare-and-swap.md). |
| A repeated freeze stays unless that query, if present, names it (chosen) | One more case in `checkFreezeOrder`. |

From entry version 5 that holds for [a first freeze too](unnamed-unfreeze.md).

**Test.** `ledger.TestEditWithAnEarlierStartLiftsNoFreeze`.
