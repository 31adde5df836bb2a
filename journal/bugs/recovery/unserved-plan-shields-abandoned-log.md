# A plan that never served let an abandoned log displace the recovered one

**Found by** a model that tested the fix of [a second recovery](second-recovery-revives-abandoned-log.md).

**How it showed.** Three operators with backups from before a recovery applied a plan without the other two, and could not serve. When those returned, the next plan dropped their intact log, with a wallet and 50 signatures.

**Cause.** A log counted as lacking a recovery only if its own latest one was earlier, even one that had never served.

**Fix.** `approve` follows the plans of such recoveries back to the one that has served. The log lacks each later recovery that is not on that path. An earlier release's plan does not say whether its origin has served, and counts as if it had.

**Rejected, by reading.** Comparing only the times of the served recoveries. A dishonest report that claims voters for the current recovery would then displace its honest source.

**Cost.** None.

**Tests.** `sim.TestUnservedRecoveryRevivesNoAbandonedLog` and `recovery.TestUnservedLogLacksOnlyTheRecoveriesThatItsPlansSkip`.
