# `status --config` called the cluster unavailable when only that node was down

**Found by** a model that followed the manual.

**How it showed.** Exit code 3 during every restart of the operator's own node, while four operators signed.

**Cause.** Any failed first connection counted as an outage, and a node's configuration has only its own API URL.

**Fix.** With fewer than three URLs, a failure says that the state is unknown, and exits with 1. **Cost.** That exit code changes.

**Test.** `e2e.TestStatusVerifiesTheNodesChainAgainstTheCAFile`, and the last step of the status test before it, which both expected 3.
