# A paid Base payment stayed `unknown` beside a failed call with its nonce

**Found by** a model that tested the clients and connectors.

**How it showed.** Another wallet's authorization with the same request ID failed in the same batch. The relay and `settlement` never reported the payment.

**Cause.** The input was searched for the nonce, and another wallet's call was skipped only if it had an event.

**Fix.** A batch of Multicall3 is decoded, and the token's authorizations of other wallets are left out of the search.

**Cost.** None.

**Tests.** `settlement.TestAuthorizationOnOrdinaryServers`.
