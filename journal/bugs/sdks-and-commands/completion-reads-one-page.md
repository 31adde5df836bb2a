# Shell completion omitted wallets

**Found by** a model that tested the clients. It was a regression of [bounded pages](../admission-and-retries/large-policies-follow-small-ones.md).

**How it showed.** With one wallet of 10,000 payees among four, completion offered one.

**Cause.** It read one page, and a page of wallets is bounded by its payees.

**Fix.** It reads all pages, and offers nothing if one fails or they take more than 2 s.

**Cost.** More requests. Command lines of earlier releases still read one page.

**Test.** `cli.TestWalletCompletionReadsAllPages`.

**Missed cases.** Payments and changes still had one page: with 150 waiting payments, `order-2` offered 0 of 11. All lists now use `collectIDs`. The history has no bound, so only its newest 1,000 payments are read. `cli.TestOnlyHistoryCompletionOffersAPartialList` covers the bound and errors; no test in the repository has several pages of payments or changes.
