# A recovery that was begun again used the report of a lost disk

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** After the loss of the source's disk, the manual's `report-*.json` still matched its old report. `approve` exited with 0 and planned to continue from the lost log.

**Cause.** Nothing told the reports of two attempts apart.

**Fix.** `approve` refuses a report that is older than the approval that it would replace, and the procedure now deletes the old reports.
Only the newest report's age is limited, because operators may take days to collect them.

**Cost.** Adding a late report to an approved set takes removing the approval first. An operator without the earlier approval at `--output` gets no refusal:
the reports alone cannot show that a disk was lost afterwards.

**Tests.** `e2e.TestRestartedRecoveryRejectsTheReportOfALostDisk`.
