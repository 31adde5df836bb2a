# An agent that could pay $5 spent the wallet's whole cap in rent and fees

**Found by** a model that tested the caps.

**How it showed.** 24,468 payments of one micro-dollar to new accounts had 50 SOL of rent and fees signed, under an unlisted cap of $5. A `total_cap` bounded no fee either, and a business's or a month's cap bounded only each wallet and day.

**Cause.** The only fee total was the wallet's for one day, and its default followed from the caps on the whole wallet.

**Fix.** From entry version 5 an agent, the unlisted payees, a month and a business each have a fee total in micro-dollars, with a cap of the same value plus the usual allowance. Fees do not count in the dollar totals, so a payment of exactly a cap stays allowed. An explicit daily fee cap raises an agent's and the unlisted fee cap in proportion. If it replaced them, one generous setting would undo the agent's limit.

**What remains.** Base's L1 data fee is no field of a transaction, so no signer can bound it.

**Cost.** Three tagged fields and a longer agent record, written only for payments whose wallet pays a fee under such a cap. The totals start at zero with the upgrade.

**Test.** `ledger.TestAgentCapsBoundFees`, `ledger.TestUnlistedCapBoundsFees`, `ledger.TestMonthlyCapBoundsTheFeesOfAMonth` and `ledger.TestBusinessCapBoundsTheFeesOfAllWallets`.
