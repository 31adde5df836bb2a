# `drain` reported a slow target as absent

**Found by** a model, as a lead.

**How it showed.** A drain to a slow but running node printed `No other node takes them: start one`.

**Cause.** The command took every sibling with a late status as stopped. For the same reason it could refuse to start.

**Fix.** One function tells apart a sibling that is not connected, one that is draining, and one whose status is late. Before it refuses, the command waits 3 s for a late status too.

**Cost.** The messages changed.

**Tests.** `TestDrainReportsWhyItHasNoTarget`, `TestDrainWaitsThreeSecondsForALateSibling` and `TestDrainProgressNamesALateSibling` in `cmd/cuvane`.
