# Pins in the ledger

This entry has the ledger's side of [direct rounds](direct-rounds.md), whose rules it cites. `ledger/directround.go` lists a pin's transitions.

## Problem

A pinned payment is a reservation for the caps, and a seal for everything else. The ledger had one test for each, the phase, in about thirty places. The fault-free path runs on a shard's serial step, and workers describe a signed payment and verify its `Record` while that step may seal or void it.

## Representation

| Option | Why not |
| --- | --- |
| A new phase | Reservations, stored objections, decisions and reads all treat `PhaseSigning` correctly already. |
| A pin inside each payment | Every payment grows by about 80 bytes, and a round's open members need a scan. |
| **A `Round` with an array of pins and one 64-bit set for each state** | Chosen. A round takes two allocations and one map entry. The sets are the only record of the states, so a pin cannot disagree with its round. |

A pin's round, keys and evaluation never change, so `Pin.DescribeSigned` needs no lock, even after a Void. A worker that verifies a `Record` used to read `Payment.Seal` once the evaluation was published. A pin publishes that before any seal, so the seal is now published separately.

`BenchmarkPayments` has 400,000 payments of 20,000 wallets, on eight cores of a busy machine. Each cell has three alternating runs.

| | Serial step, µs a payment | Allocations a payment | Log, bytes a payment |
| --- | --- | --- | --- |
| Before | 5.2, 6.0, 6.3 | 7.66 | 350 |
| Ordinary rounds | 5.8, 6.1, 5.6 | 7.66 | 350 |
| Direct rounds (`-direct`) | 5.1, 5.2, 6.3 | 7.39 | 280 |

The times differ by less than their noise. The benchmark's ordinary seals are not in blocks, which overstates the gain in the last two columns. Three new pointers first moved `Payment` into the allocator's next size class, for 130 bytes a payment; reordering its one-byte fields undid that.

## What the plan got wrong

| The plan | Fault | Now |
| --- | --- | --- |
| Ordinals ascend through an entry. | The rounds of two chains interleave. | Any order. A request that has a pin is skipped. |
| The audit needs only a flag. | It replayed an agent's payments by policy version, and assumed that days then ascend. A pinned payment can be charged a day after one of a later version, and an honest copy was refused. | Daily sums are replayed by day, and totals by version. |
| A rotation waits for the old key's pins. | That replay orders both keys' payments around the rotation. | It waits for both keys. |
| `checkRotation` answers 503. | The precheck would answer too, so a busy key could never be rotated. | Only the apply answers 503, and the leader holds the request. |
| A refund uses `DecidedAt`. | The windows may have the charge in a later bucket. | A direct seal stores that time. |
| A copied state's stale reservation needs no check of its policy. | Nothing evaluates a pinned one again. | Each pin is checked as a seal at its entry. |
| A dropped log lists its pins under their mask digests. | Another log with the same payment recorded lists it under its signature, so one signature counts twice. | It lists a pin only with its replica's vote, under that vote's seal ID. No round opens without two honest votes. |
| A held seal that the list omits, or contradicts, ends as a rival does. | The lost log's ordinary signature would count beside the held charge, and an omitted one only on the day of its entry. | It ends as an uncommitted seal does: once, from the reconciliation. |
| A `Recovery` has all reported sums. | They can exceed an entry, and a missing one would be voided and signed again. | Reports share 5 MiB in turn, with one sum a member for each operator. A plan that omits a vote freezes. |

## Remaining bound

A list opens a recovered seal if its signature has the R of any reported sum. A reporter that knows another round's signature can invent a sum with that R, and so open the direct one too. That is a second signature of the same request after a loss of data. A false report of a committed seal already gives one.
