# A leader with a bad link was replaced too late

**Found by** the simulation's random faults. A directed scenario repeats it: at round trips of 70 ms, one operator is down, and the leader's links get 60 to 120 ms of delay and 5% loss. In 18 of 300 seeds a payment waited over 2 s, and an earlier variant of the scenario reached 2.8 s.

**Causes.**

1. The leader rated itself by a moving average of its round trips, and so needed 0.85 s to notice.
2. Its request to a successor crossed the bad link, and arrived after another follower's timeout. A successor skips the pre-vote, so both became candidates, and three healthy voters need all three votes.

**Fix.** Two slow round trips in a row count in full, which saves 0.1 to 0.2 s. A successor that has just granted a pre-vote lets that rival finish first. The first change left 6 of 300 seeds late, and both leave 2 of 600, by at most 11 ms.

**Failed attempt.** Without a condition, the first change deposed leaders whose links all stall or deliver in bursts. It applies only while working links are expected to be silent for under 400 ms.

**Cost.** If the rival does not win, such a transfer takes 0.16 s and a pre-vote longer.

**What remains.** A later run of 600 seeds had 7 late ones, by at most 83 ms.

**Tests.** `sim.TestLeaderWithABadLinkDelaysPaymentsInAtMostThreeOf150Seeds` bounds the rate, and `sim.TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` is an expected failure. [Two such leaders in a row](two-slow-leaders.md) are still late.
