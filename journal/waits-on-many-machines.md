# Direct rounds, the planner and admission on many machines

## Questions

None of the changes since c8d825a9 has run on separate machines, whose network, disks and hosts differ from one machine's.

1. Which rate do five 8-core machines hold for two minutes at a p99 of 100 ms, in one city and at 30 ms, beside c8d825a9? Where does a payment wait?
   What do a new virtual machine's first heap, a disk of 3,000 IOPS and a distant fifth operator cost?
2. What do clients see when two machines fail at half and at 90% of saturation, under twice the saturation rate, and beside a slow machine?
3. Do twenty machines with a million wallets sign three times what five do?

The first two need five nodes and three generators. The third needs twenty nodes and eight generators.
