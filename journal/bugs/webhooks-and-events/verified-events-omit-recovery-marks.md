# Verified events showed a refusal from before a recovery as a plain one

**Found by** a model that tested access control.

**How it showed.** `audit verify --events` omitted `before_recovery`, `lost_since` and `cap_warnings`, and kept the old sequence numbers.

**Cause.** It wrote each event as it was stored, but these marks follow from later events.

**Fix.** The events go to a temporary file, and are copied with their marks once the export has ended. No event has the operators' estimate, so `lost_since` is the documented value for an unknown start.

**Cost.** `--events` needs twice its output's space, and one or two more passes.

**Tests.** `audit.TestVerifiedEventsHaveTheMarksOfLaterEvents`.
