# Reconciliation sets offsets

## Problem

In entry version 5 the ledger merged the payments that were open at a recovery, the operators' reports and the admins' lines. It then guessed each payment's counters, and followed later edits of payees, lists and groups to correct that guess. Seven rules patched this, and eight rows of the known issues were left. Three of them let a cap be exceeded. Each fix needed an entry version, because the guesses were verdicts.

Exactness in consensus protects nothing here: the quorum that signs a list can raise any cap.

## Design

The ledger does two things with a list.

1. It consumes request IDs, reserves their bytes and decides held seals, as before.
2. It replaces each request ID's offsets. An offset is a counter, an amount and a fee. For each counter the ledger charges the increase now, or refunds the decrease from the oldest offset. So order and repetition do not matter.

Package `business/reconcile` computes the offsets from the admins' lines, the recovery's queue and the history. The command prints their totals, and so does `cuvane changes` for a co-signer.

| Question | Option | Why |
| --- | --- | --- |
| The unit of replacement | A wallet's record | A correction would have to state all earlier offsets with their periods. One forgotten offset, such as that of an earlier recovery, would free its budget. |
| | **A request ID's record** | Chosen. A list touches only what it names, and parts are independent. |
| Where an offset counts | Beside the totals, added by each evaluation | Evaluation, prediction, fee caps, warnings and reads would each need the addition, and payments a lookup. |
| | **In the totals, with a record for its refund** | Chosen. The payment path has no change, so a direct round's signer sees offsets like any charge. |
| Payments that were open or reported | The ledger charges them in steps | That is the accounting which had to leave. |
| | The list names their number | One node could forge the lines that the command reads. |
| | **The list names their hash, which the command computes** | Chosen. An earlier client's empty list is rejected too. |
| Edits that are repeated after the list | Follow them in the ledger | That was `lostedits.go` and `lostgroups.go`. |
| | **The unfreeze needs another list** | Chosen. The command recomputes the freeze's lines from the history. |
| A line without `groups` | The wallet's groups since the recovery | An undone move leaves no trace, and that group's cap was exceeded. |
| | **All groups, up to 16** | Chosen. `groups` and `--known-groups` narrow it, and the command says so. |
| An agent's successors | The list names each key | A rotation between two lists would pass the first offset on, and the second list would add it again. |
| | **The counter `agent` follows the stored rotations** | Chosen. `agent_key` follows only later ones. |

The ledger still knows its own seals. A line with a transaction that it has sealed counts nothing more. The charge of an uncommitted seal becomes an offset that no list lowers, and moves to the day of the list.

## Upgrades

The switch to version 6 converts each business's queue to lines, also one that a list had half charged. What version 5 has charged stays in the totals. The command subtracts an earlier line from a later one of the same transaction, so a repeated file counts once, but nothing lowers it. Refunding those charges would have kept most of the old code in use.

## What is still assumed

No default is exact for a payee that a lost edit listed, for a payment that needed approvers, or for a key that was rotated and added again: two histories give the same survivors. Each default counts too much, the totals show it, and a key of the line corrects it. An edit that is repeated only after the unfreeze no longer changes a lost payment's counters. Version 5 followed it until midnight.

The first version trusted one node for the history. That node could remove all offsets, so [three operators now attest it](recovery-drill.md#one-node-could-remove-the-offsets).

## Found on the way

- The first version cleared the need for another list only when a list was applied. A list whose lines had not changed had the same ID, counted as a repeat, and left the business frozen for good. It also let a vote from before an edit complete after it. `wallet_edit_count` fixes both.
- A correction sent all lines of its freeze again. It now sends those that changed.
- An EIP-1559 transaction names no sender. The wallet's signature does, and without it the line must state the address. Two lost wallets can still be swapped, if all their lines are.

## Measurements

`cuvane business reconcile` against `cuvane dev`, with Solana transactions and one admin. The runs alternate, on a busy machine.

| Lines | Version 5 | Offsets |
| --- | --- | --- |
| 10 | 0.08, 0.05 s | 0.08, 0.06 s |
| 100,000 | 43.2, 42.5 s; 318 MB | 47.0, 42.3 s; 475 MB |
| 1, after those | 0.41, 0.45 s | 7.8, 7.8 s |

The nodes pace a business's costly changes, by up to 0.5 s for each of the 50 parts. The last row is the cost of this design: the command reads every earlier list, and those since the recovery twice.

| Lines of Go, without tests | Before | After |
| --- | --- | --- |
| The ledger's recovery and reconciliation, in use | 2,170 | 1,899 |
| The same, only for replay | 75 | 910 |
| The command | 405 | 1,195 |
