# A flood of unknown callers sheds first payments (open)

**Found by** nobody on record: it was already among the known issues.

**How it shows.** A flood under ever new keys or IDs shares a proxy's connections with other clients. Their first payments or freezes get 429.

**Cause.** Only the ledger can tell a wallet's first payment from such a call, and [the proxy hides the sender](bug-roleless-calls-use-named-backlog.md).

**Test.** `intake.TestFloodOfUnknownCallersSparesFirstPayments` is an expected failure.
