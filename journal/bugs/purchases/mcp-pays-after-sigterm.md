# `cuvane mcp` went on paying after SIGTERM

**Found by** a model that tested the clients.

**How it showed.** A `pay` call that waited out an outage was signed and submitted 10 s after SIGTERM, and its answer was dropped.

**Cause.** The MCP library waits for running handlers, and does not derive their contexts from that of `Run`.

**Fix.** Each handler's context ends with the server's.

**Cost.** None.

**Tests.** `mcpserver.TestShutdownCancelsRunningToolCalls`.
