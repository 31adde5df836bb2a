# A rebooted voter does not count a voter that has missed its own promotion

**Found by** a model that ran 4,000 seeds of `replica.TestRandomFaultsKeepCommittedEntries`, of which seed 857 failed at 39431260.

**How it shows.** A replica moves, and its new node reboots before it applies the end of the move. Another voter has missed the move, and reboots too. With a third operator down or rebuilding, four voters with their data elect no leader.

**Cause.** A rebooted replica needs three voters' reports. `isFromVoter` accepted a new voter's only if that report's own membership, or the replica's, named it.

**Fix.** The report also counts while a third operator's current report names its sender as a voter. That operator has applied the promotion, so its log holds the earlier entries that the new voter may lack.
A restored operator's report does not suffice, nor does one from the log of another recovery.

**Test.** `replica.TestRebootedVoterCountsAVoterThatMissedItsOwnPromotion`.
