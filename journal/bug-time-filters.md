# `since` and `until` disagreed with `decided_at`

**Found by** a model that checked clients' histories, and by one that tested the admin's command line.

**How it showed.** A period's export lacked payments that its caps had counted, and held payments that were decided before it.

**Cause.** The filters used the time at which the signature was recorded. `decided_at` and `day` are those of the seal, which is up to 250
ms earlier, or a whole outage.

**Fix.** The filters use `decided_at`, and the scan starts 30 s after `until`. From entry version 3, a longer delay is indexed by the minute
of the seal, and moves that start.

Earlier entries have no index. An outage is a gap in the events, so the 30 s skip up to three gaps.

**Cost.** A list with `until` reads 30 s of events more, and makes four binary searches.

**Still open.** If an earlier release delayed a record for longer while the business had other events, the payment is filtered by the time of
its record. Nothing before that record points to it, so finding it would take a scan of all later events for each list.

**Tests.** `ledger.TestTimeFiltersApplyToDecidedAt` and `TestUntilFindsADelayedRecordOfAnEarlierEntryVersion`.
`TestUntilFindsAnUnindexedRecordThatWasDelayedWithoutAnOutage` is expected to fail.
