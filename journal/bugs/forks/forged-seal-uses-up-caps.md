# A forged request with an invented seal used up caps

**Found by** a model that reviewed the protocol.

**How it showed.** In the simulation, a dishonest leader sealed a request that no agent had signed. It ended as `failed` and stayed counted, also in an agent's `total_cap`, which never resets.

**Cause.** Only signers verify an agent's signature, and a seal needs no signer.

**Fix.** When a seal is proven bad, the ledger verifies its request. If that is forged, no honest signer gave a share and no signature exists, so the payment is refused and refunded. It counts until then, and its request ID stays used.

**Rejected.** Verifying every request at its seal: all five replicas would pay for that on each payment.

**Cost.** A rule of entry version 5. After such a refund, the check of a copy takes that business's totals as lower bounds.

**Tests.** `sim.TestLeaderCannotUseUpACapWithAForgedRequest` and `ledger.TestFailedSealOfAForgedRequestIsRefunded`.
