# A Base overload delays Solana on starved CPUs (open)

**Found by** a model that tested the admission fixes. Five nodes and the load generator shared five cores, with a client for each chain.
The longest of 4,000 Solana payments at 500/s, in each run:

| Base payments a second | 6bd499d | Now | With a quarter of Base's window |
| --- | --- | --- | --- |
| 5,000 | 0.32, 0.31, 0.24 s | 0.53, 0.53, 0.53 s | Not run |
| 9,000 | 0.98, 0.39 s | 3.9, 2.3 s | 0.55, 0.85, 0.57 s |

All were signed.

**Cause.** Base's window [no longer shrinks](bug-window-stays-shrunk.md) in an overload, and its admitted payments share the CPUs with Solana's.

**Attempts.** Without the allowance for slow operators, Solana still took 2.1 and 6.0 s. A constant quarter of the window helps, but it would also
quarter Base's rate wherever waiting limits it. Shrinking while Base is shed and Solana is slow was rejected unbuilt: any other cause of slow
Solana payments would keep the window shrunk.

**Test.** `server.TestBaseOverloadDelaysSolanaOnStarvedCPUs`, an expected failure, runs the real queues in front of a model of the CPUs.
