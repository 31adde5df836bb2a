# A dishonest leader can record a signed payment as `failed`

**Found by** a model that reviewed [false reports](false-reports.md). **Open.** The amount stays counted, and there is no second signature.

| Case | Fix |
| --- | --- |
| The leader seals a wrong sum, and opens the right one for itself. | None with masked seals: no replica can check a seal before it opens. So `failed` must mean "treat as paid" in any case. |
| Two operators send mask shares that agree with two honest ones on a wrong mask, while the third honest one is unreachable. | None: it looks like a bad seal with one operator down. Waiting for all five would let any bad signer keep payments open for ever. |
| The seal is good, and its signature may have been returned. The leader records a failure or an invalid signature, and retries no longer return the signature. | Possible against one dishonest operator, and **not tried**. |

The last case takes three changes, none of which helps alone. Every replica verifies every recorded signature in `Apply`. A failure's record carries four signed mask shares. The SDKs
require a receipt for `failed`. The first adds five signature checks to each payment, in the shard's serial step, and slows every catch-up, on which P5 depends after honest faults.
A dishonest leader could still withhold the signature for as long as it leads.

**Tests.** `sim.TestLeaderCanMisreportSealedPayment` is expected to fail. `sim.TestLeaderHoldsSignatureOfPaymentThatProvablyFailed` shows the first case.
