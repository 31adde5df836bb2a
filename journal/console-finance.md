# Repeated freezes, withdrawals and charts in the console

## A freeze that nobody saw

A freeze of a frozen target makes no policy version, because a stolen key could otherwise void its own removal for ever. It only replaced the freeze's ID. The console read that ID and sent it with the unfreeze, so a second admin's freeze was lifted without appearing on any screen.

| Option | For | Against |
| --- | --- | --- |
| A change kind with an event | Webhooks, the audit and `cuvane history` would have it. | A freeze is not charged as a request, so a stolen key could grow the history that each review of a wallet's edit searches. Not built. |
| The sender in the existing record, shown in the policy | The smallest change | A third freeze hides the second. The record's key is a hash, so no list can find it. Clients send a policy's keys back. Not built. |
| One record for each target and admin, with its own list | At most wallets × admins records, and no admin hides another. | No event, and an admin's earlier repetitions are lost. |

The third is in entry version 6. The first version of the dialog named only the latest freeze, which let A hide B's freeze by freezing once more. It now names the first freeze and each admin's latest. All letters were in use as prefixes of the state's keys, so this record has `_`.

The dialog for a second freeze had claimed that it discards pending edits. The ledger's behavior is deliberate, so the text changed.

## Discarded edits

A freeze that takes a version ends a pending removal of a lost device, and the list could not say what had ended. A discarded edit now keeps its proposer, and its policy up to 8 KiB. A policy can have megabytes, and this record is never deleted, so a larger one has no diff. Only a read of one change returns the policy.

An edit's ID follows from its content, so an unfreeze that is sent again has the ID of the discarded one. Sending it deletes the record. A withdrawal's record stays, because it blocks later votes.

## Withdrawals

The vote and the sending are separate calls. The second takes only the ID of an authorization and casts no vote, so repeating it after a freeze cannot authorize anything. It runs the code of `cuvane withdraw` from the point after the vote. The vote names the freeze count of its review.

The review hid each line of a diff that began with `+version: `. A batch has one line for each wallet, and `version:` is a valid wallet ID, so that wallet's withdrawal would have been hidden. The filter now needs a number and the end of the line.

## Charts

They are CSS bars in tables, without a library, so the table is the text equivalent. The console's server reads all totals of a dimension and keeps the largest 100. Agents' and payees' caps belong to one wallet and one day, so those rankings have no cap to show.

## Times

Milliseconds from a navigation until the view is complete, three runs each. Chromium, the console and five local nodes shared six cores of a busy machine, with data in memory and the mock chain. The business had 10 payments, and then 208, to one payee.

| View | 10 wallets | 1,000 wallets |
| --- | --- | --- |
| Wallets | 78, 80, 80 | 106, 81, 137 |
| The same with balances | 68, 78, 73 | 138, 132, 116 |
| Search by ID | 84, 67, 65 | 58, 78, 69 |
| Search by the last wallet's address | 66, 74, 70 | 299, 291, 292 |
| Spending | 67, 76, 72 | 73, 83, 90 |
| Manage | 65, 74, 83 | 70, 81, 79 |
| Policy changes | 60, 60, 69 | 57, 64, 70 |
| New wallet | 53, 53, 50 | 58, 74, 56 |

The search by address reads every wallet, because the cluster has no index of addresses.
