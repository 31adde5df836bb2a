# An invalid recorded signature was signed for filters and fatal for audits

**Found by** a model that reviewed what a dishonest leader can do.

**How it showed.** The payment read `failed` but was listed under `status=signed`, and every later export of the business was invalid.

**Cause.** The filter used the stored status. The verifier took the signature for a sign of a forged history, although one leader can record it.

**Fix.** Both filters apply to the verified status. The verifier counts the payment as failed and says so. Verifying in `Apply` was
rejected again: it costs five checks for every payment, and would not cover stored ones.

**Cost.** `status=failed` no longer follows the index of unsigned payments. It verifies each signed payment that the other filters leave, at most 500 a page.

**Tests.** `server.TestInvalidRecordedSignatureIsNeverReturned` and `audit.TestVerifyReportsAnInvalidSignatureAsFailed`.
