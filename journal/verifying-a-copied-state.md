# Verifying the payments of a copied state

## Problem

`recover apply --copy-from` [verified only what admins had signed](bugs/recovery/recovery-imports-forged-state.md). In the simulation, an honest node
imported a copy whose operator had deleted a wallet's totals. Invented signatures, freed request IDs and a payment moved past its approvers passed too.

## Options

| Option | Result |
| --- | --- |
| Replay the log. | A copy is needed exactly when the log's start is gone. |
| Rebuild the totals and indexes from the events, and store those. | The result must equal the source's bytes. A window's buckets depend on the policy and the order of the seals, and a recovery can charge a second signature that no event has. |
| Recompute them, and compare. | Chosen. |

Each event goes through the checks of `audit verify`. A reservation that could be sealed without another evaluation is checked as if it were sealed.
Each final payment needs its request key, and each sealed one its payload key or its own memo. Counting the keys then excludes extra ones without a set in memory.

A wrong refusal would block the recovery of a last copy, so each comparison is only as tight as every honest state allows:

| Value | Comparison | Reason |
| --- | --- | --- |
| Totals of the day and the month | Equal; a lower bound after a recovery or reconciliation | Those can charge more than the events show. |
| Sliding windows, payees' totals | Lower bound | Their stored forms count too much by design. |
| Fees | Lower bound, for evaluations from entry version 3 on | Version 1 counted none, and events do not name their version. |
| Signatures recorded before version 3 | May be invalid | Nodes verify those at each read. |
| An open payment's request signature | Not checked | A dishonest leader can put an invalid one into an honest state, and each signer verifies it. |

## Evidence

It accepts every hashed state of the 502 stored logs, every store of the four stored clusters, and the last state of each finished simulation.
The first attempt refused one stored log: it decoded a withdrawal of version 2 under the rules of version 3, and so missed its fee.
Each ledger test with a mirror now ends with the comparison, so a new way to charge fails a test until `ledger/inspect` knows it.

Four shards with 1,200 businesses, 40,000 wallets and 129,000 payments, on 32 cores at a load average of 55 to 60, three runs each:

| Design | Time |
| --- | --- |
| One business at a time, signatures on all cores | 12.6 to 12.8 s |
| One task for each business | 5.0 to 6.0 s |

The first took 18 s of CPU, or 140 µs for each payment, of which signatures are 44%. The time grows with the whole history, so this check now serves only a state without a [certificate](state-certificates.md).

## What remains

The operator can omit payments together with their totals, and invent refusals and failures. List links, acknowledgements, executed requests and the records of lost requests are not checked.
