# `pay --transaction` used up a request ID on invalid bytes

**Found by** a model that tested the clients.

**How it showed.** It was found by reading: a file in the wrong encoding would refuse even an approved payment for good.

**Cause.** The command submitted the caller's bytes without a dry run.

**Fix.** It makes the same dry run as for the bytes that it builds.

**Cost.** One more round trip, and exit code 1 instead of 3.

**Tests.** `cli.TestScripts/pay`.
