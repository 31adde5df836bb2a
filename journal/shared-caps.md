# Caps that wallets share

## Problem

A business had one shared cap, `daily_cap`. A finance team needs a monthly one, and budgets for teams. That one cap was written out in eight places: evaluation, reservations, charges, refunds, prediction, reads, warnings and the check of a copied state. The audit did not check it at all. Three more caps in that style would have been 24 more branches.

## One description

`policy.Counter` has the signed amounts, fees and reservations of one owner, a business or a group. `policy.SharedCaps` is a table of four rows, each with a name, a refusal code, an owner and a period. Evaluation, warnings, reads, fee caps, the audit and the check of a copied state loop over that table. Reservations, charges, refunds and prediction loop over a payment's `policy.Counters`. The wallet's own caps keep their storage, but one visitor now feeds evaluation, reads and warnings.

| Question | Option | Why |
| --- | --- | --- |
| A month's total | A second sum beside the day's | Each payment would convert its time to a month. |
| | **The day's sum, and that of the month's earlier days** | Chosen. Only a day's first payment changes the second sum, so a business pays nothing for a cap that it lacks. |
| A cap added just after the upgrade | Count only from the upgrade | The cap would be too high for up to a month. |
| | Sum the wallets when the cap is added | It needs a flag in each business, and refunds must know whether the sum was made. |
| | **Sum the wallets at the switch to version 6** | Chosen. It is one sequential scan, in a pause that the upgrade has anyway: 0.9 to 2.0 s for a million wallets in one shard, on a busy machine. |
| A group's storage | In the business's counters | Each flush would write up to 1,000 groups. |
| | **A key of its own** | Chosen. The key outlasts the policy's entry, so removing a group and adding it again resets nothing. |
| A payment's group | A pointer in `state.Payment` | That type fills its size class. |
| | **A tagged field, set by each evaluation** | Chosen. A pinned payment is charged where it was reserved, and the audit compares the field with the policy. |

The scan at the upgrade finds neither fees nor the charges of wallets that a recovery lost. So the metadata keeps the time of the switch, and a refund of such a charge leaves the earlier days alone.

`BenchmarkPayments -predict` has 400,000 payments of 20,000 wallets without shared caps. In alternating runs on eight cores of a busy machine, the serial step took 6.1, 6.4, 5.7, 6.6 µs a payment before, and 4.6, 5.9, 5.6, 6.4 µs with these caps and [internal transfers](internal-transfers.md). That difference is within the noise. Allocations (7.70 a payment), the log and the state are unchanged.

## Recoveries

The lost log may have moved a wallet, and the admins repeat that edit before or after their list. Charging the wallet's current group gives a total that is too low in either order: the payment may have been signed in the other group. So a lost payment counts in each group that its wallet has from the recovery to the unfreeze. A group that joins later takes over the earlier charges, and a lowered line is refunded from all of them. The cost is that one payment can count in two groups.

A recovery on real processes showed what remains. The lost log moved a wallet from `a` to `b`, signed $300, and moved it back. The latest policy needed no repeat, so `b` was $300 too low. Nothing that survives names `b`. Counting in every group would refuse the payments of up to 999 uninvolved ones, and a `group` in the list's lines needs the same knowledge as repeating the moves. So the procedure asks for every move, and the case is a known issue. [Offsets](reconciliation-offsets.md) have since replaced this section.

## Prediction

A signer predicts a reservation if it fits on top of all unapplied requests. It does not know their wallets' groups, so it assumes that all of the business's are in this one. That was not enough: a seal evaluates a stale reservation again, which moves it into a group without any request. The bound therefore adds the business's signing reservations. It leaves out those that wait for approval, which can last for days and move only with a request. A group that is nearly used up loses early shares, and nothing else.

## Found on the way

- The command line shortens every string that looks like an amount, so a group `2027` would have been shown as `2027.00`, and applied as another group.
- The previous release's command line got 409 without end for a policy with the new keys: it drops them, so its base hash was wrong. The schema is now checked first.
- `"group": ""` from an unset template variable would have taken a wallet out of its budget. It is rejected, like a null cap.
