# One batch that the gas key could not pay for stopped the Base relay

**Found by** a model that tested the clients and connectors.

**How it showed.** After a burst of several businesses on a low gas balance, the batch's payments expired. Later payments passed the preflight, were signed and counted, and were never sent, also after a restart.

**Cause.** The preflight counted only the caller's held fees, a delivery was not compared with the balance at all, and a stored batch was resent unchanged for ever.

**Fix.** No delivery is sent without a claim on the gas balance, and preflights count all businesses' holds. A batch that the server rejects three times is replaced by one of half its size, and its earlier hashes are kept in case one is mined. Preflights get 503 once every send has failed for 3 s, or the next nonce has waited 30 s for a block. A fee cap within an eighth of the limit becomes the limit, because no replacement could follow it.

**Cost.** A batch's record has two more fields. A payment without a preflight waits while the gas balance is claimed.

**Tests.** `relay.TestBatchCostsAtMostTheGasBalance`, `relay.TestPreflightsOfAllBusinessesShareTheGasBalance`, `relay.TestRejectedBatchIsReplaced` and `relay.TestPreflightFailsWhileNothingCanBeSent`.
