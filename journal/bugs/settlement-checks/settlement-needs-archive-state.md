# `settlement` needed Base state that a full node lacks

**Found by** a model that tested outside services and formats.

**How it showed.** With the state of only 128 blocks, every Base payment was `unknown`, because the finalized block is about 600 blocks old.

**Cause.** Each check began with a read of that block's state.

**Fix.** If that read fails, the state is read at the hash of the latest block, whose number must be at least the finalized one. A nonce that is unused there was unused before. A used one still needs a finalized receipt.

**Cost.** Two more calls for each payment on such a server.

**Tests.** `settlement.TestAuthorizationOnOrdinaryServers` and `settlement.TestTransactionSettlesWithoutFinalizedState`.
