# Preflights passed while a Solana server failed every send

**Found by** a model that tested the clients and connectors.

**How it showed.** A server answered each `sendTransaction` with -32603 for 40 s. All 20 payments were signed, counted and expired, and nothing was logged.

**Cause.** Every JSON-RPC error but two counted as a verdict on one transaction.

**Fix.** Only Solana's six codes for a transaction are verdicts. Any other is a fault of the server, and fails preflights after 3 s. It no longer counts as a rejection either, three of which ended the payment's hold.

**Cost.** A proxy that rewrites error codes makes one rejected payment an outage while nothing else is sent.

**Test.** `relay.TestOnlyAVerdictOnASolanaTransactionIsNoOutage` and `relay.TestServerFaultEndsNoHold`.
