# An MCP call could outlast its host's timeout

**Found by** a model that tested the connectors, by reading.

**How it showed.** With the relay down, a retry of `pay` took 30 s for the preflight and 30 s for the delivery. The host then gave the agent no next step.

**Cause.** Each step had a timeout, and the call had none.

**Fix.** Every tool call ends after 55 s, with the result that its step gives for a timeout.

**Cost.** None.

**Test.** `mcpserver.TestToolCallEndsBeforeHostsAbandonIt`.
