# Webhooks skipped the freeze of a recovery from old backups

**Found by** a model that tested the import of copied states.

**How it showed.** After a recovery from backups of 30 hours, no `business.frozen` or `payment.failed` arrived.

**Cause.** A recovery's events have the time of the last surviving entry, and the notifier resumes by time.

**Fix.** `since` now also selects the events that a later recovery has added. Their sequence offset is that recovery's time. This covers new endpoints and `cuvane events` too.

**Cost.** None.

**Tests.** `ledger.TestEventsSinceATimeIncludeThoseOfALaterRecovery`.
