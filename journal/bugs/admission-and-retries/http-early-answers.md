# Answers before a handler were lost

**Found by** a model that tested the node's front. After 20 idle seconds, an HTTP/1.1 request with `Expect: 100-continue` or large headers
ended in `tls: bad record MAC`. Over HTTP/2, `Expect` got no answer at all.

**Cause.** The HTTP/1.1 library renews the write deadline only after a handler. The HTTP/2 server did not read the header.

**Fix.** The deadline is renewed when a request begins, and before the answer to a malformed one. HTTP/2 sends the 100.

**Cost.** One more update of a timer for each HTTP/1.1 request.

**Tests.** `server.TestEarlyAnswersAreWrittenAfterAnIdlePeriod`, `http2server.TestExpectedContinuePrecedesTheBody`.
