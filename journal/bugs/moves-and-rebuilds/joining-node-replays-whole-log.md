# A node that joined just after a restart replayed the whole log

**Found by** the model that fixed [the return of an image's original](../rollback-detection/original-returns-after-its-image.md), whose later elections made a simulation fail.

**How it showed.** The joining node saw no three signers of a checkpoint, and replayed the log instead.

**Cause.** A replica reported that it had caught up only with its node's next periodic status.

**Fix.** It sends a status at once.

**Cost.** One more status for each replica that catches up.

**Test.** `sim.TestMoveTakesItsCheckpointFromTheSibling`.
