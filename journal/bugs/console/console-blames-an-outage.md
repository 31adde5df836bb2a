# The console blamed an outage for every unknown outcome

**Found by** a model that tested [an earlier fix](../admin-calls/resent-request-looks-rejected.md) behind nginx.

**How it showed.** A resent approval got 403 with `executed`, and the console said "The cluster is not answering."

**Cause.** That was its only text for an unknown outcome.

**Fix.** It says so only after a timeout or a network error, and otherwise shows the cause.

**Cost.** None.

**Test.** `console.TestUnknownOutcomeNamesItsCause`.
