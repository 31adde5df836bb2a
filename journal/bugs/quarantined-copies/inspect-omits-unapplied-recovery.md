# `inspect` omitted a recovery that a learner had committed but not applied

**Found by** the model that fixed [the return of an image's original](../rollback-detection/original-returns-after-its-image.md), whose later elections made a simulation fail.

**How it showed.** `approve` could not tell that learner's log from the log of another recovery with the same term.

**Cause.** The report took the recovery from the stored membership, which changes only when the entry is applied.

**Fix.** `inspect` also reads the committed membership entries after the applied index.

**Cost.** None.

**Test.** Seed 33 of `sim.TestRandomRecoveries`. No scripted test shows it.
