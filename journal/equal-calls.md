# Two equal calls in one millisecond

A model that read the SDKs noted that such calls have one signature, so the ledger takes the second for a replay.

That happens, and gives no wrong answer. Of 140 concurrent pairs of approvals, retractions, cancellations, withdrawal votes, rotations,
freezes and edits, 127 had one signature, and all 280 calls succeeded.

A mutation takes [about 3 ms](../docs/performance.md), so both calls are running before either takes effect, and one effect serves both, as with a
hedge. If another change undoes it between the two copies, the second gets a 409, which truly says that this call changed nothing.

Rising timestamps were not added. They would run ahead of the clock above 1,000 calls a second, and cannot separate two processes.
