# An honest copy was refused after a lost business had reconciled

## Problem

A business that only a dropped log had gets that log's request IDs consumed when it is created again. Their records had `TagIsChargedLater`, but nothing queued them.
The check of `--copy-from` takes that tag to mean that the next reconciliation charges the payment.

On real processes, a fork dropped a business with 28 payments. It was created again, and its admin listed two of them. In the next recovery, every node refused the only
copy: "its total of the day is 0.000000, but its payments give 14.000000". The whole shard stayed down, and 26 known payments counted against no cap.

## Options

| Option | Result |
| --- | --- |
| A second tag for payments that are never charged | The copy passes, but an omitted line exceeds a cap, unlike in any other business. |
| Charge at the creation | No wallet exists yet, and nobody can waive a false report's amount. |
| Create the business with a recovery's freeze | An audit needs an operator's signed freeze at that event. A business that no log has still needs the manual step. |
| **Apply the stored seals like any dropped seal** | One path instead of two. The first reconciliation charges or waives them, and the budget shows `unreconciled` until then. |

## Test

`ledger.TestRandomRecoveriesLeaveAnImportableState` mixes payments, recoveries, lists and days, and runs the copy's check of the totals.
Without the fix, 49 of 1,000 final states failed. With it, 3,000 seeds passed after each of their 40 steps.
