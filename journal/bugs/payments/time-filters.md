# `since` and `until` disagreed with `decided_at`

**Found by** a model that checked clients' histories, and by one that tested the admin's command line.

**How it showed.** A period's export lacked payments that its caps had counted, and held payments that were decided before it.

**Cause.** The filters used the time at which the signature was recorded. `decided_at` and `day` are those of the seal, which is up to 250
ms earlier, or a whole outage.

**Fix.** The filters use `decided_at`, and the scan starts 30 s after `until`. From entry version 3, a longer delay is indexed by the minute
of the seal, and moves that start.

Earlier entries have no index. The state marks each business's last event from before version 3, so the scan starts no earlier than there.

**Cost.** A list with `until` reads 30 s of events more. If `until` precedes the upgrade to version 3, it reads all events up to that upgrade, in bounded pages.

**Tests.** `ledger.TestTimeFiltersApplyToDecidedAt` and `TestUntilFindsADelayedRecordOfEntryVersion2`.
