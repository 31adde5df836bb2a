# An expired agent paid while log time lagged

**Found by** a model that read the manual's limits and the journal.

**How it showed.** With three operators, log time follows the slowest clock, so an agent could pay for up to 5 minutes after its expiry.

**Cause.** Only log time was compared with the expiry.

**Fix.** A signer also abstains if the agent has expired by its own clock. Each quorum of three then needs three slow clocks.

**Cost.** With only three operators that have [never agreed on the time](fast-clock-stops-an-unexpired-agent.md), one fast clock stops an agent up to 5 minutes early. Its payments wait, and end as `agent_revoked`.

**Test.** `sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock`.
