# A delayed retraction or rejection undid a later approval

**Found by** a model that tested the history.

**How it showed.** An approver's link to one node was down for 2.5 s. The approver approved at another node, and TCP then delivered the older call, which took effect.

**Cause.** Retractions were compared only with earlier retractions, and rejections with nothing, so that an approval from a fast clock could always be taken back.

**Fix.** Both are void if they precede the approver's latest decision. Where that decision's timestamp was more than 1 s ahead of log time, log time stands in for it, for callers whose own timestamp is not ahead. Comparing timestamps alone was not built: it blocks a retraction for up to five minutes. A stop from a clock that is behind cannot be told from a delayed one, so the 409 carries the timestamp to exceed.

**Still open.** A model that tested the core delayed a rejection by the 3 s that its clock was ahead, and it undid that clock's later approval. The ledger
gets the same bytes at the same time if the person rejects now from a correct clock, which must succeed. No rule gives both answers, so it
takes the one that pays nothing: `ledger.TestDelayedRejectionFromAFastClockUndoesNoApproval` is expected to fail.

**Cost.** Entry version 3. A caller with a wrong clock may need a second call.

**Tests.** `ledger.TestDecisionsOfOneClockTakeEffectInTheirOrder` delivers seeded decisions in a random order, with repetitions.

**Later.** `TestDelayedRejectionFromAFastClockUndoesNoApproval` is now an ordinary test. The [known issues](../../../docs/known-issues.md) list what is open.
