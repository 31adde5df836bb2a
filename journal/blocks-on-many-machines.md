# Blocks on many machines

## Questions

On one 32-core machine, five nodes and the generator share the cores, caches and one disk, and saturate near 77,000 Solana payments a second. That leaves three questions that only separate machines answer.

1. Do five 8-core machines hold 80,000 Solana and 32,000 Base payments a second for two minutes at a p99 of 100 ms? If not, is the limit CPU, the network or a pause?
2. How does 6de847a compare on the same machines?
3. Do twenty hold 3.4 times the Solana rate of five, with a million wallets?

The first two need five nodes and two generators, at 56 µs a payment. The third needs twenty nodes and five generators, and is asked only after the first is answered.
