# No Solana purchase from a seller of the package `x402` could succeed

**Found by** a model that tested an agent that buys.

**How it showed.** Each payment was signed and counted, and the facilitator rejected its number of instructions.

**Cause.** That facilitator accepts exactly three, and both SDKs added a random memo.

**Fix.** An offer of version 1 without `extra.memo` gets no memo. The reference account keeps the bytes distinct.

**Cost.** Go's `SolanaTransfer` has the new field `OmitsMemo`.

**Tests.** `x402.TestSolanaPaymentOfVersion1HasNoMemo` and `sellers.test.ts`.
