# A request that a proxy sent twice was reported as rejected

**Found by** a model that tested [an earlier fix](paced-rejection-is-unknown.md) behind nginx.

**How it showed.** An edit took effect, the proxy lost the answer, and another edit followed. The proxy's second copy got 409, and the SDK, which had made one attempt, said that nothing had changed.
Votes, freezes, decisions and withdrawals could likewise get 403 or 409.

**Cause.** An error described only its own copy. The SDKs and the nodes counted their own copies, but could not count a proxy's.

**Fix.** Before it denies an effect, the leader looks the signed request up in what the ledger already stores: acknowledgements, votes and a payment's decisions. If it is there, the problem has
`executed`, and the SDKs report an unknown outcome. The same look-up keeps a new leader from calling such a copy `unsubmitted`.

**Rejected.** A 200 would break the promise that a freeze replayed after its lifting gets 409, and could show a policy to a removed admin. A 503 would make the SDKs resend the same signature until their timeout.

**Cost.** One more field, and one read of the leader's replica for each rejected command other than a payment. Clients of earlier releases ignore the field.

**Tests.** `server.TestResentRequestIsReportedAsExecuted`, `server.TestResentVoteIsReportedAsExecuted`, `server.TestNewLeaderReportsNoResentEditAsUnsubmitted`,
`client.TestEditThatAProxyResendsIsNotReportedAsRejected`, and TypeScript's `execution.test.ts`.
