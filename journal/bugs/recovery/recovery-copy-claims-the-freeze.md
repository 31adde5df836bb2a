# A dishonest source's copy could claim a freeze that it had omitted

**Found by** a model that fixed the [omitted freeze](recovery-source-omits-the-freeze.md), by reading. It reproduced it in the simulation.

**How it showed.** The source's log is archived, so the others import its state. It omits the freeze, and hands out a state from after that entry, or one with the plan's hash. The recovered shard signed at once.

**Cause.** Replicas check only the entries that they apply, and `apply` imported a state at any index.

**Fix.** `apply --copy-from` skips a state that is not before the plan's entry, or that has its hash or its membership. So each importer applies the freeze itself. A source that is still the only voter does not flush past that entry, so its copy stays usable after an early start.

**Rejected, by reading.** Checking that the copy's businesses are frozen. The source can present an earlier freeze, whose unfreeze it holds.

A whole `data_dir` that an operator takes from another is [checked too](recovery-source-omits-the-freeze.md).

**Cost.** A copy from after the shard has gained voters is skipped. That node then starts without a copy, and gets a checkpoint.

**Tests.** `sim.TestCopyCannotClaimTheRecoverysFreeze` and `sim.TestCopyOfASourceThatHasRunAloneIsImported`.
