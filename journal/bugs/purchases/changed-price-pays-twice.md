# A retry after a price change invited a second payment

**Found by** a model that tested an agent that buys.

**How it showed.** A paid response was lost, and the price rose. Both SDKs answered the retry with `request_id_conflict`, whose documented remedy is to cancel and buy under a new ID. One purchase of 10,000 micro-dollars cost 20,001. A price above the maximum gave `NoPayableOfferError` without the payment, and `fetch_paid` returned a retry's 502 as a plain result.

**Cause.** The errors described only what this call had done.

**Fix.** After a conflict or an unpayable offer, the SDKs read the stored payment. A signed one gives `UnusablePaymentError`, a failed one `FailedError`, and one that is being signed an unknown outcome. `fetch_paid` does the same read after a status of 400 or more.

**Cost.** One read of the cluster on these error paths. If that read fails, an unpayable offer is an unknown outcome.

**Tests.** `x402.TestRetriesSendOnePayment`, and its counterpart in TypeScript's `x402.test.ts`.
