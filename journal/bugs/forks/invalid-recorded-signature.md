# An invalid recorded signature was signed for filters and fatal for audits

**Found by** a model that reviewed what a dishonest leader can do.

**How it showed.** The payment read `failed` but was listed under `status=signed`, and every later export of the business was invalid.

**Cause.** The filter used the stored status. The verifier took the signature for a sign of a forged history, although one leader can record it.

**Fix.** Both filters apply to the verified status. The verifier counts the payment as failed and says so. From entry version 3,
[`Apply` verifies](leader-records-signed-payment-as-failed.md) new records.

**Cost.** `status=failed` verifies each signed payment from before entry version 3 that the other filters leave. At first it verified all, and a model that tested
the ledger measured 6 s for 100,000 (`ledger.TestFailedFilterVerifiesOnlyRecordsFromBeforeEntryVersion3`).

**Tests.** `server.TestInvalidRecordedSignatureIsNeverReturned` and `audit.TestVerifyReportsAnInvalidSignatureAsFailed`.
