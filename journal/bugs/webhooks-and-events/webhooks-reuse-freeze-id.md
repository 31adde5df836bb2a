# Two recoveries' freezes had one `webhook-id`

**Found by** a model that tested the import of copied states.

**How it showed.** After two recoveries from the same backups, a receiver that drops repeats never learned of the second.

**Cause.** The ID covered the event's index and time, which both recoveries share.

**Fix.** The freeze's event has `recovery_id`, the sequence offset that it was stored with, and its webhooks' IDs derive from that.

**Rejected.** The page's current offset: each later recovery changes it, so repeats would get new IDs.

**Cost.** One more field in the API. An earlier recovery's freeze that is sent again gets a new ID once.

**Tests.** `notify.TestFreezesOfTwoRecoveriesHaveDifferentIDs`.
