# A removed key's poll got its 403 late

**Found by** a model that tested the admission fixes. A removed admin's or approver's poll of a payment ended after 9 s. With 6bd499d it
ended at once.

**Cause.** Such a poll [watched only its payment](work-escapes-admission.md), which a policy change need not touch. The same held for a
removed agent's poll of another agent's payment.

**Fix.** A poll also watches its own key in the business and in the wallet, and the ledger reports each key that a policy removes. Waking all
of a business's polls was rejected unbuilt: repeated edits would saturate the leader.

**Cost.** A poll has three topics, so a shard's limit on topics is four times as large.

**Test.** `server.TestRemovalOfAKeyWakesOnlyItsPollsOfPayments`.
