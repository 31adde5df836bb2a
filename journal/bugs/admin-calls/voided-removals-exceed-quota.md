# One admin could store pending removals without a limit

**Found by** a model that tested the core, by reading the code.

**How it showed.** With every quota used up, an admin without a quorum could still propose a removal that also lifted a freeze, void it with a repeated freeze, and propose it again. Each proposal stores an event.

**Cause.** A removal of up to 16 KiB needs no quota. The limit on pending changes bounded such proposals only while one admin could not void them.

**Fix.** An edit that lifts a freeze counts as an unfreeze even if it removes a key. A repeated freeze voids no other proposal.

**Cost.** Once a key has used its 64 MiB for unfreezes, or the pending changes are at their limit, its removal must keep `frozen`.

**Test.** `ledger.TestRemovalThatLiftsAFreezeHasAQuota`.
