# The withdrawal delay, and batches

## Problem

One stolen admin key under a quorum of 1, or a stolen quorum, could withdraw everything to any address in one call. Leaving a cluster
also took one change, with its quorum, for each wallet.

## What waits

The first plan delayed only withdrawals and the loosening of the two new keys. Listing what else a stolen key can do gave three ways around it:

| Way | Rule |
| --- | --- |
| Add an agent and a payee to every wallet, lift all caps, and pay. | Raising the business's caps waits, so those bound the loss. Delaying wallet edits would stop daily work. Group caps lie inside the business's. |
| Remove the other admins, break their passkeys, merge them into one person or raise the quorum, so that nobody can cancel or sweep. | Every such edit waits. |
| Withdraw a little to a listed address, with a huge `max_fee`. | A raised `max_fee` waits. |

A review found three more, each of which took effect at once:

| Way | Rule |
| --- | --- |
| Empty `withdrawal_payees`, which looked like a tightening. The other admins' sweep then waits, and the stolen key cancels it. | Removing a payee waits. Only admins withdraw, so a payee that has gone bad needs no haste. |
| Remove the reader that sends the webhooks, so that nobody sees the delay start. | Removing a reader waits, unless it is an admin too. The cost is that a leaked reader's key reads for one more delay. |
| Give a wallet an explicit fee cap, which exempts it from the business's, or a huge limit for one payment. An agent then spends all its SOL on the rent of accounts that the thief closes. | Such a wallet edit waits. Other wallet edits and creations still do not. |

Delaying every removal of an admin would let a stolen key cancel its own removal for ever, with a freeze. Options:

- A majority of the admins removes at once. With a quorum of 2 of 5, the stolen key could still discard the two votes before the third
  arrives, so a freeze would have to keep those votes: a special case.
- Removed admins keep the right to freeze for one delay. The thief then only waits twice.
- **Two people remove at once, if the edit changes nothing else that waits.** One stolen key removes nobody. Two can remove the others,
  but only original keys remain, whose owners still have copies and can cancel.

Not covered: a business without caps of its own can be emptied through an agent. Many small withdrawals to a listed address burn the
wallets' SOL and ETH in default fees. A stolen key can close wallets, and can keep cancelling the other admins' changes.

## How it waits

- A grant with a start time would cover only withdrawals, and a timer would need log entries in an idle shard.
- **The change stays pending, and the first vote after `not_before` commits it.** Withdrawals, batches and edits share this, and so do the
  existing lists, events and discards. A withdrawal's sender repeats the command anyway.

A change of the admins or of the delay restarts the waits, because votes are dropped with their admins. Other edits do not, or frequent
edits of payee lists would starve a withdrawal. The audit checks the delay against the votes' signed timestamps, so to within the clock skew of 5 minutes.

## Batches

A batch writes the events of its single withdrawals or closures, with itself as their cause, as a rotation does. Histories, the
check of a copied state and freezes therefore need no new case. It reads no payment, only whether a request ID is used, so
it never waits for a history segment.

A wallet's freeze must stop a pending batch. Loading every pending batch would let one key make each freeze read 100 MB. The batch instead
contains the sum of its wallets' freeze counts, which only rise. That also rejects votes that were in transit.
