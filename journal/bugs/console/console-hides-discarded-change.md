# The console dropped a pending change without a trace

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** A co-signed cap took the version of a pending removal of a passkey. No page showed the removal any more, and that passkey then approved a payment.

**Cause.** The review ignored other pending changes, and the API could only look a discarded change up by its ID.

**Fix.** A review warns of the pending edits that it would discard, and shows their diffs. Policy changes lists the discarded ones, from the new `GET discarded-changes`. The ledger keeps no content for them, so that list has only the kind, wallet, ID and reason.

**Cost.** A review reads the pending changes for up to 2 s. The page reads all discarded changes every 5 s, because the ledger orders them by ID.

**Test.** `web/test/editing.test.js`: the last two tests, and `ledger.TestPagesListEachDiscardedChangeOnce`.
