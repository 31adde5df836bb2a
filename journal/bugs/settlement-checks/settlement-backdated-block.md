# A Base payment in a backdated block stayed `unknown`

**Found by** a model that tested outside services and formats.

**How it showed.** While the sequencer was 25 minutes behind, the relay reported `settled`, and `settlement` found no log.

**Cause.** The search began 5 minutes before the payment's creation, by block time.

**Fix.** If the nonce is used and no log is found, the search continues back over 12 hours of blocks.

**Cost.** Up to 44 more calls for such a payment.

**Tests.** `settlement.TestAuthorizationOnOrdinaryServers`.
