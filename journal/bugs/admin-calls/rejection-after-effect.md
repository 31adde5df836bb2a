# A request got 409 or 403 although it took effect

**Found by** a model that tested the ledger, and by one that checked clients' histories.

**How it showed.** An edit that was sent once got 409 `version_conflict` and was in force. A creation got 403 and had created its wallets.

**Cause.** A node sends a call again when it loses the leader or its answer, and returned the verdict on the last copy. If another change
had followed the first copy, that verdict was a rejection. Separately, the leader checked a creation again once its keys were ready, and by
then its sender could have been removed.

**Fix.** The node counts the copies that a leader may have started. With more than one, every error that denies an effect becomes a 503, for
all commands. A peer that did not pass a copy on says so, so that an outdated leader hint does not cost a definite answer. A creation that
has taken effect is described without another check.

**Cost.** A call that is rightly rejected during a change of leader can get 503 first. Forwarded calls have version 2.

**Tests.** `server.TestCallThatTookEffectGetsNoRejection`, `server.TestUndeliveredCopyKeepsARejectionDefinite` and
`sim.TestCreationSucceedsIfItsSenderIsRemovedDuringKeyGeneration`.
