# A replay's polls filled a slow link

**Found by** a model that tested slow links. Over 2 Mbit/s, a rebuilt node with eight shards never caught up.

**Cause.** A replica that has not caught up polls every peer each 50 ms, and each report carries the membership.

**Fix.** A learner that follows a leader, and lacks more than one append's entries, polls about twice a second. It casts no vote, so it needs reports only for the end of the leader's log.

**Cost.** None is known. The replay over a real link of 2 Mbit/s was not repeated.

**Test.** `replica.TestReportsLeaveMostOfTwoMegabitsToAReplay`.
