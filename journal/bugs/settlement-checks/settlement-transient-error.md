# One transient RPC error aborted `settlement`

**Found by** a model that tested outside services and formats.

**How it showed.** Error -32004 for the time of the newest finalized slot, or one reset connection, gave exit code 1 and no output.

**Cause.** Only rate limits were retried, and that time was required at the start.

**Fix.** A call is repeated three times after a failed connection, a gateway's error or -32004. Without the time, only the payments that are not found are `unknown`.

**Cost.** A server that is down is reported 1.75 s later.

**Tests.** `chainrpc.TestCallOutlastsTransientErrors` and `settlement.TestMissingBlockTimeAbortsNoRun`.
