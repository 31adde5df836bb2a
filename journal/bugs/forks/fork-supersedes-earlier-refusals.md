# A fork recovery superseded refusals from before the fork

**Found by** a model that tested recoveries.

**Symptom.** A refusal that all five nodes had applied became `outcome_unknown` and used up a monthly cap. Fees exceeded their cap, and `approve` did not say that the start was unknown.

**Cause.** The fork's time came only from unarchived entries, and heads at doubling distances could miss the whole common prefix.

**Fix.** Heads are denser, and dense at both ends of the log. If the common entry is archived, the state's last payment up to it gives the time.
`approve` names the shards with an unknown start. Counting fees only up to their cap was [reverted](../reconciliation/lost-cap-increase-exceeds-cap.md).

**Rejected.**

- Taking the archived prefix as common. A log's base can also come from a checkpoint of one side, so only a hash proves it.
- Charging a refusal to its own day and month. The other log lacks the refusal, so it can sign a retry on any day up to the recovery.
  Sending the request ID again charges nothing, so the caps could then be exceeded although the admins followed the manual.
- A known start for `--ban` without a reported fork. The banned operator and two lost ones can have forked at any entry.

**Cost.** A report has about 300 heads for a log of 10^9 entries, instead of 31.

**Tests.** `recovery.TestForkTimeIsKnownAfterALongFork`, `sim.TestForkTimeIsKnownIfTheCommonLogIsArchived`.
