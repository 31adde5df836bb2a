# A wallet's history omitted its withdrawals and its closure

**Found by** a model that tested the ledger, and by one that tested the admin's command line.

**How it showed.** `cuvane policy history WALLET` showed no withdrawal, although the unfiltered history did.

**Cause.** A wallet's linked list of changes holds only its creation and its policies.

**Fix.** The list merges that with the business's lists of withdrawals and closures, so it also covers stored events.

**Cost.** It reads all withdrawals and closures since the wallet's creation, about 3,000 to a page. Its cursor has three positions. One
from before the upgrade first got a 400, as a model that tested this fix found. It now continues the wallet's own list.

**Test.** `ledger.TestWalletHistoryHasWithdrawalsAndClosure`.
