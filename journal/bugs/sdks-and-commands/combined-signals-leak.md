# Each payment left an entry on a shared AbortSignal

**Found by** a model that tested the clients.

**How it showed.** 16,000 Solana payments under one signal retained 16,000 entries of about 55 bytes. At 2^24 entries, each payment would throw a RangeError.

**Cause.** Node 20 never removes the entry that `AbortSignal.any` adds to each source.

**Fix.** The SDK combines signals with its own listeners, and removes them when the operation settles. A seller's response keeps its listener until its body is collected.

**Cost.** The signal that a callback receives no longer aborts after its call has ended.

**Tests.** "purchases leave no entries on a shared signal" in `offers.test.ts`.
