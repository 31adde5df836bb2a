# The API and the SDKs accepted a reconciliation line without its bytes

**Found by** a model that collected the known limits. It is the rest of [an earlier bug](reconciliation-line-without-bytes.md).

**How it showed.** A program listed a payment without `payload_hash`, got 200, and another request ID then had those bytes signed and counted.

**Cause.** Only the command line checked for it.

**Fix.** The leader answers 400 to a line with an amount and no hash, unless the signed query has `allow_missing_transactions=true`. The verdict depends only on the signed request, so it needs no rule of the ledger.

**What remains.** With that parameter and no signature in the line, nothing that the cluster has describes the bytes.

**Cost.** Programs that send such lines need the parameter.

**Tests.** `client.TestListedRequestIDFailsEveryCall`, and its twin in TypeScript.
