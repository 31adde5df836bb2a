# Paid Solana payments were reported as expired

**Found by** a model that tried public bug reports of other projects.

**How it showed.** After one empty page of `getSignaturesForAddress`, three executed payments read `expired`, which allows paying again.

**Cause.** An empty page counted as the end of the history, for the rest of the run.

**Fix.** `expired` needs a history that reaches an entry an hour before the payment, or a transaction before which the account had no
lamports, or else a token account that does not exist. A known ID is also looked up directly, and an empty page is asked for again.
The lookup alone would not do: a facilitator's transaction has no known ID, and agave's `get_signature_statuses` turns a storage error into null.
A payment with `outcome_unknown` had the same flaw, because the absence of its stored bytes says nothing about the lost ones. It is now `unknown`.

**Cost.** Up to three more calls for an expired payment. A gap inside a server's history still cannot be seen for a payment without a known ID.

**Tests.** `TestEmptyPageDoesNotProveExpiry`, `TestEvidenceThatAHistoryIsComplete` and `TestPaymentWithALostOutcomeIsUnknown` in `settlement`.
