# A lost business that was created after the platform's confirmation counted as new

**Found by** a model that collected the known limits. It is the rest of [an earlier bug](recreated-business-signs-again.md).

**How it showed.** The platform confirmed a recovery, and later created a business again that no log had. Its lost request IDs were signed again, under fresh caps.

**Cause.** The confirmation ended the period in which a creation could be a repeated one.

**Fix.** In a shard that a recovery has frozen, every creation counts as a repeated one unless it has the query `new=true`. So only a false statement about that one business is unsafe.

**Cost.** A platform must add that parameter to its onboarding. Otherwise each new business of a recovered shard needs a freeze, an empty list and an unfreeze.

**Tests.** `ledger.TestLostBusinessThatIsCreatedAfterTheConfirmationMustReconcile`.
