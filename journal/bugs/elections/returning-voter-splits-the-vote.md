# A returning third voter splits the vote

**Found by** a model that recorded random faults under load.

**How it showed.** With two operators down and round trips of 70 ms, half of the shards needed a second term after the third operator's outage.

**Cause.** The two connected voters held each other's pre-votes, and had used up their pauses. The returning voter granted both, so both became candidates and waited for a timeout.

**Fix.** The first pre-vote message of a voter that has been silent for 1 s renews the pauses, and applies them to the recent rivals. Renewing them only at its request left 11 of 120 votes split, because a voter that has paused sends only grants.

**Result.** In the replica's simulation, 0 of 1,200 votes split, against 32 of 120. The longest election fell from 0.74 to 0.33 s.

**Cost.** If the preferred rival cannot win, that election takes a round trip and 0.2 s longer.

**Test.** `replica.TestReturningThirdVoterSplitsNoVote`.

**What remains** is [the backlog](../admission-and-retries/backlog-after-an-outage.md).
