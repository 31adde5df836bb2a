# An abandoned wallet's payments got 503 without the cause

**Found by** a model that tested the operator's tools.

**How it showed.** After an epoch with `--abandon-unconfirmed`, each payment of a dropped wallet was reserved, and timed out.

**Cause.** The ledger did not ask whether anybody still held the wallet's key.

**Fix.** From entry version 5 such a wallet's payments, dry runs and withdrawals get 400 with the cause.

**Cost.** One more lookup in a cache for each payment, once a shard has had a key epoch.

**Test.** `ledger.TestOnlyALostWalletThatNeverHadFiveHoldersIsAbandoned`.
