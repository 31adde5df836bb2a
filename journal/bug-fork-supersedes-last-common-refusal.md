# A fork recovery supersedes the last common refusal (open)

**Found by** a model that tested recoveries.

**Symptom.** The last payment before an archived start of a fork was a refusal that all nodes had. It became `outcome_unknown` and used up its wallet's caps.

**Cause.** The plan's `RefusalTime` is that refusal's own log time, and the range is inclusive. The same holds for a refusal in the last common entry.

**Considered.**

- Adding a millisecond. Entries on both sides of the fork's start can share a log time, so a payment that the other side signed could stay `refused`.
- Also bounding the range by the common index. That needs a new field in reports, plans, the signed `Divergence` and the stored range.
  An event holds only its evaluation's index, and a rejection or expiry comes in a later entry, so the bound must exclude those.

**Test.** `sim.TestForkRecoveryKeepsTheLastCommonRefusal` is expected to fail.
