# A running original that shares its image's number is not fenced (open)

**Found by** a model that tested the last fixes of incarnations.

**How it showed.** A node restarted beside only the leader and a node that had missed the end of its move, caught up, and was suspended. An earlier image started beside three others, took the same number,
and was suspended too. The original resumed and signed. When the image resumed, it elected a leader with two operators that knew only its incarnation. About 110 answered payments were lost, without a freeze.

**Cause.** `isFenced` compares only numbers. `markAnnounced` protects the next start, but `updateCaughtUp` ends the recovery although too few voters have echoed.
The bug predates [those fixes](original-and-image-share-a-number.md): f9bffc1e lost payments in one of the two schedules, and the later code in both.

**No fix was tried.** Two leads: a replica that has caught up unannounced acknowledges nothing until two current voters have echoed, or the fence carries the token and stops an equal number with another one.

**Test.** `replica.TestRunningOriginalWithItsImagesNumberAcknowledgesNoEntry` is expected to fail.
