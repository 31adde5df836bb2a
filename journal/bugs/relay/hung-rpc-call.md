# One unanswered RPC call stopped all Solana deliveries

**Found by** a model that tested the clients and connectors.

**How it showed.** One hung call delayed every payment by 30 s, and two made 20 payments of another business expire.

**Cause.** A step waited for all its calls before the next one began, and a call could take 30 s.

**Fix.** Steps overlap, and skip only the deliveries whose own call still runs. The checks of settlements overlap in the same way, over connections of their own. Base's batches stay sequential, and all other calls time out after 5 s.

**Cost.** A server that needs over 5 s for an ordinary call is unusable.

**Tests.** `relay.TestHungCallsDelayNoOtherSolanaPayment` and `relay.TestStepStartsWhileAnEarlierOneRuns`.
