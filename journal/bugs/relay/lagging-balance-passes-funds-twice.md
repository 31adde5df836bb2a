# A lagging backend's balance let the same funds pass two preflights

**Found by** a model that tested the clients, by reading.

**How it showed.** One backend reported a payment's block, and another, a few blocks behind, then reported the balance from before it. A wallet with $100 had two payments of $100 signed and counted, and the second could not settle.

**Cause.** A hold ended with the payment's inclusion, and the relay took every later read to include that block.

**Fix.** A balance comes with its block: Solana's context slot, or the number that Multicall3's `aggregate` returns. The relay remembers when it saw each block with a wallet's payments. A balance that lacks one counts as read at that time, so the holds since then are subtracted, and one that is over 10 s old passes no preflight.

**Cost.** A preflight that meets such a backend can get `overloaded`, which the SDKs repeat. A lag of over two minutes is not detected here, and neither is one behind a transfer that the relay was not given.

**Tests.** `relay.TestBalanceOfALaggingBackendPassesNoFundsTwice`, and the others in its file.
