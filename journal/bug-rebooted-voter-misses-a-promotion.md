# A rebooted voter does not count a voter that has missed its own promotion (open)

**Found by** a model that ran 4,000 seeds of `replica.TestRandomFaultsKeepCommittedEntries`, of which seed 857 failed at 39431260.

**How it shows.** A replica moves, and its new node reboots before it applies the end of the move. Another voter has missed the move, and reboots too. With a third operator down or rebuilding, four voters with their data elect no leader.

**Cause.** A rebooted replica needs three voters' reports. `isFromVoter` accepts a new voter's only if that report's own membership, or the replica's, names it.

**Lead.** The other reports' memberships do name it. No fix was tried.

**Test.** `replica.TestRebootedVoterCountsAVoterThatMissedItsOwnPromotion` expects the failure.
