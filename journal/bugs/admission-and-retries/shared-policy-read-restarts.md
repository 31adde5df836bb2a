# Aborted payments kept restarting the shared read of a policy

**Found by** a model that tested the clients. It was a regression of [the fix for a stale validity limit](../sdks-and-commands/cached-validity-limit-is-stale.md).

**How it showed.** With 10,000 payees at 2 Mbit/s and a timeout of 2 s, every TypeScript payment after an edit ended with an unknown outcome.

**Cause.** The read that all payments of a wallet share used its first caller's signal.

**Fix.** In both SDKs the read outlives its callers, and each caller's signal ends only its own wait.

**Cost.** A read can go on after all its callers have ended, until the client's timeout. A TypeScript call that joined a failed read retries once, which can double its wait.

**A related fault.** A handle that was opened before an approval tier was added skipped the dry run of an approved payment, so a lowered validity limit refused it.
A handle now notices the tier when its own payment waits for approval. Another such handle that completes the payment still does not, which is an expected failure.

**Tests.** `evm/cluster_test.go` and `offers.test.ts`.
