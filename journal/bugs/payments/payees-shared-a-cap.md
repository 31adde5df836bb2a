# Two payees shared one `payee_daily_cap`

**Found by** a model that tested the indexes.

**How it showed.** After $100 to one payee, the first $1 to another was refused.

**Cause.** Totals and reservations were keyed by a 32-bit hash of the address.

**Fix.** From entry version 5 reservations compare the address, and each total also has, with or without a cap, 96 bits of its SHA-256.

**Cost.** 12 stored bytes for each of a day's first 32 payees, and one hash for each lookup, in every wallet, because a cap that is set later counts the day's earlier payments.

**Test.** `ledger.TestPayeesWithOneFingerprintHaveTheirOwnCaps` and `ledger.TestPayeesWithOneFingerprintShareNoTotalFromBeforeTheCap`.
