# One fast clock among three stopped an agent before its expiry

**Found by** a model that recorded faults of clocks under load. It was never released.

**How it showed.** With two operators down and one clock 60 s fast, an agent that paid 20 s before its expiry got 503, and then `agent_revoked`.

**Cause.** Each signer compared the expiry with its own clock, even if it knew that clock to be ahead of the cluster's time.

**Fix.** A signer uses the cluster's time once three clocks have agreed with it to within 5 s, and its own clock only otherwise.

**Cost.** A single signer's clock no longer stops an agent against three that agree. A node that starts with a fast clock beside only two others still abstains, because that looks like two slow clocks.

**Tests.** `sim.TestOneFastClockAmongThreeStopsNoUnexpiredAgent`, `sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock`, `sim.TestSignerAbstainsIfTheAgentHasExpiredByTheConfirmedTime`.
