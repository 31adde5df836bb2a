# A recovery stalled if an operator stopped during the promotions

**Found by** a model that fixed the recovery. The random recovery test found the second cause.

**Symptom.** The shard stayed down although four operators ran.

**Cause.** It grew one voter at a time, and two voters need both. With four voters of which one was down, a rebooted one's marked vote also made a candidate need all four.

**Fix.** One entry gives the source at least three other voters. That is safe without a joint configuration, because the source appends nothing after it until it has applied it, also after a restart.
And three marked votes of four suffice, because they share two voters with every majority, as four of five do.

**Cost.** A new kind of membership entry.

**Tests.** `sim.TestRecoveryFinishesIfAnOperatorStopsDuringThePromotions`, `sim.TestRecoveryFinishesAfterAPowerLossDuringTheExpansion`, `sim.TestFourVotersElectALeaderWithOneDownAndOneRebooted`.
