# A copy of an answered retry completed an approved payment

**Found by** a model that read the ledger. A ledger test reproduced it.

**How it showed.** A retry of a pending payment got 202. A delayed copy of it arrived after the approval and had the old bytes signed, so the agent's fresh bytes got 409.

**Cause.** The ledger remembered the timestamp of a retry only if it had other bytes.

**Fix.** It remembers that of every `PUT` that finds the payment pending. A call of which no copy arrives before the approval still completes it.

**Cost.** One log entry for each such retry, and a rule of entry version 3.

**Test.** `ledger.TestCopyOfARetryThatGot202CompletesNoPayment`.
