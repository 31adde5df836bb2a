# Closing the gaps of the reconciliation list

## Problem

The [list](reconciliation-list.md) left known wrong answers. A test showed each of those in the ledger and in storage before its fix. The limit on seals was a constant.

| Gap | Rejected, by reading | Chosen |
| --- | --- | --- |
| Lost bytes were signed and charged under another request ID. | Bytes in each line: 2,000 lines take megabytes. Verifying a line's signature against new bytes: one verification for each listed payment of that payee and amount, for ever. The ordinary payload key: it leads to an event with those bytes, and a request ID can have several lost transactions. | The payload's hash, under a key of its own. Without a hash, the memo or nonce of the request ID. Only a business with such keys looks them up. |
| A mistyped wallet left the real request ID unused. | A flag in the API like the CLI's: it admits the typing error too. | Reject every missing wallet, and delete the flag. Admins create lost wallets again anyway. |
| A business that was created again ignored its dropped payments. | A recovery's freeze at its creation: an audit needs an operator's signature for that. | 409 while it has uncharged seals |
| A plan held 50,000 seals. | No limit in every report: the kept side may have run for months. A digest that the admins' lists must match: a false report blocks the business, and lists use up its daily quota. | `approve` refuses a partial list of a dropped log. That node's next `inspect` derives the plan, sees that it is dropped, and lists all. The plan takes several entries, in one log write. |
| An overstated line could not be lowered. | Subtracting from today's totals: after midnight that removes other payments. | Each charge is stored with its time and payee, and is refunded from the totals that still have it. A saturated total stays. |
| Lines of an operator's file counted beside the admins'. | Guessing from an ID's length: a seal and a Base transaction's hash both have 32 bytes. | The line says `dropped`. |
| A crash in `inspect` lost the incomplete mark. | Deriving the mark at the next `inspect`: a node can start first. Saving the catalog in the middle: that hides lost records of the logs that are not repaired yet. | The replayed state replaces the old one after the catalog is saved. That costs one more replay of the archives. |

## Numbers

One run on real processes, on a shared machine, dropped a log with 60,000 payments and kept one with 88,000. The admins sent an empty list.
From the last `apply`, starting the nodes, reconciling and unfreezing took 13 s. The total was exact, and 60 repeated request IDs gave no signature.

## Limits

- The reconciliation charges all of a business's dropped seals in one entry, at the 12 µs each that the first design measured.
- Files of 2 GiB hold about four million seals, by arithmetic. Beyond that, the operators' files remain the only way.
- The check of a copied state drops a request ID from its lower bound once a list has lowered it.
- `unfreeze --yes` keeps working without `--freeze-id`. Requiring the flag would break every released script, and comparing times is what [compare-and-swap](compare-and-swap.md) removed.
