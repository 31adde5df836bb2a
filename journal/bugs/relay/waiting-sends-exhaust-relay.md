# Waiting `Send` calls used up the relay's file descriptors

**Found by** a model that tested the clients and connectors.

**How it showed.** With 1,024 descriptors and 40 Base payments a second, new calls failed, and the relay could no longer dial its RPC server.

**Cause.** Each call held a connection for the 20 minutes until finality, and the relay accepted connections without a limit.

**Fix.** The SDKs send `honors_retry_after`. The relay then answers at once with `retry_after_seconds` while a block awaits finality, and whenever 128 such requests wait. A client without the field is held as before, because it would repeat the call without a pause. The listener leaves descriptors for the store and the RPC client.

**Cost.** Two optional fields. A result can arrive later than its block's finality: by up to 2 minutes if finality jumps, and by 2 s on Solana under load.

**Tests.** `relay.TestWaitForFinalityHoldsNoRequest`.
