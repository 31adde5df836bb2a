# A business that was created again signed its lost request IDs again

**Found by** a model that collected the known limits.

**How it showed.** No surviving log had the business, so nothing froze it, and its caps started at zero.

**Cause.** Its creation equals that of a new business.

**Fix.** A business that is created while its shard awaits the platform's confirmation gets 409 until it has reconciled. The runbook and the command's question put lost businesses before the confirmation. [A later fix](late-lost-business-counts-as-new.md) covers one that is created afterwards.

**Rejected.** A required field in every later creation of a recovered shard: a platform that does not know of the loss would state "new" anyway.

**Cost.** A rule of entry version 5. A new business in that period needs a freeze, an empty list and an unfreeze.

**Tests.** `ledger.TestBusinessThatIsCreatedBeforeTheConfirmationMustReconcile`.
