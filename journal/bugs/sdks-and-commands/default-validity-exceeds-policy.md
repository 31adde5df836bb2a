# The default validity of an authorization ignored the policy

**Found by** a model that tested the clients.

**How it showed.** With `max_authorization_seconds` below 600, each `cuvane pay` and each MCP `pay` got `fee_limit_exceeded`. Neither has an option for the validity.

**Cause.** Both SDKs' builders used 10 minutes by default.

**Fix.** The default is limited by the policy, less up to 5 s for the clock. If a dry run rejects it, the handle reads the policy and builds again. A `fee_limit_exceeded` refusal under a newer policy turns dry runs on. Explicit validities and withdrawals are unchanged.

**Cost.** A handle that skips dry runs still has payments refused after the limit is lowered, until the first refusal arrives. A clock more than 5 s ahead still fails the dry run under a short limit.

**Tests.** `evm.TestDefaultValidityFollowsThePolicy`, and the tests of the default validity in `timing.test.ts` and `offers.test.ts`.
