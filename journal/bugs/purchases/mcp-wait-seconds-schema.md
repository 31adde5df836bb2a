# MCP rejected a large wait_seconds

**Found by** a model that tested the clients.

**How it showed.** 86,400 was a schema error, although values above 30 count as 30.

**Cause.** The field had 16 bits.

**Fix.** It has 64 bits, and is limited before its conversion to a duration.

**Cost.** None.

**Tests.** `cli.TestMCPAndSettlementOnTestnet`, `mcpserver.TestGetPaymentWaitsAtMost30Seconds`.
