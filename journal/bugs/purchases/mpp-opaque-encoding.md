# The reference MPP seller on Solana rejected payments for a route with `meta`

**Found by** a model that tested an agent that buys.

**How it showed.** Every attempt got "Credential is malformed", after the payment was counted.

**Cause.** The SDK sends a challenge's `opaque` as a string, as the specification says. mppx 0.5 accepts only an object.

**Fix.** After that rejection, the same payment is sent once more with `opaque` as an object.

**Cost.** One more request to such a seller.

**Tests.** `mpp-solana.test.ts`.
