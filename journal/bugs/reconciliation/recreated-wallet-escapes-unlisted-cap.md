# A wallet that was created again escaped the cap of `unlisted_payees`

- **Found by** a model that tested the operator's tools, against the fix for [lost edits of payees](lost-payee-edit.md).
- **How it showed:** a recovery lost a wallet, its payment to an unlisted payee, and the edit that then listed that payee. The admins created the wallet from its latest policy, and the agent paid $100 to unlisted payees under a cap of $50.
- **Cause:** only edits stored when a payee was listed, so a first policy counted as older than the recovery. A business that was created again stored nothing before its first list.
- **Fix:** after a recovery a wallet stores the log index of its creation, and a business that may be a lost one starts storing at its own.
- **Cost:** a lost payment of such a wallet counts as unlisted until midnight, unless its line has `"unlisted_payee": false`. One more key for each wallet that a recovered business creates.
- **Test:** `ledger.TestLostPaymentOfARecreatedWalletCountsAsUnlisted`.
