# A collected timeout let a withdrawal pass a later freeze

**Found by** a model that tested the clients.

**How it showed.** A TypeScript program called `withdraw` with a `signal` while its network was down. Another admin froze the wallet 4 s later, and the withdrawal was signed. Without the signal, a copy's error advised signing the vote again.

**Cause.** `AbortSignal.any` refers to its sources weakly, so the 2 s timeout of the [read of `freeze_count`](vote-in-transit-outlived-freeze.md) was collected and never fired. The check before a removal of denied payees had the same mistake. A remembered rejection keeps only its code, not the detail that names the freeze.

**Fix.** Both calls use the SDK's `runWithTimeout`, whose timer is held, and the linter forbids `AbortSignal.any`. A remembered `version_conflict` of a vote says to ask the other admins first.

**Cost.** None.

**Tests.** "a slow read of the freezes ends despite a garbage collection" in `seenstate.test.ts`, and `ledger.TestRememberedConflictOfAVoteNamesTheFreeze`.
