# Blocks on many machines

## Questions

On one 32-core machine, five nodes and the generator share the cores, caches and one disk, and saturate near 77,000 Solana payments a second. That leaves three questions that only separate machines answer.

1. Do five 8-core machines hold 80,000 Solana and 32,000 Base payments a second for two minutes at a p99 of 100 ms? If not, is the limit CPU, the network or a pause?
2. How does 6de847a compare on the same machines?
3. Do twenty hold 3.4 times the Solana rate of five, with a million wallets?

The first two need five nodes and two generators, at 56 µs a payment. The third needs twenty nodes and five generators, and is asked only after the first is answered.

## Answers

[The manual](../docs/performance.md) has each run. Set A ran 19144f6a, set B and the twenty machines c0bbf3d3, and set C b8055a1e. All predate [the bound on the window's target](bugs/admission-and-retries/window-follows-its-load.md).

1. **Base nearly held its rate: 31,950 a second at 88 ms. Solana signed 79,990 at 163 ms, and missed.** Each is one run. The nodes were 20 to 28% idle, and the profile was as flat as on one machine.
   Slow seconds had no period, so evictions were not the cause. The hosts took 3 to 14% of the CPU in that run, and up to 47% in others. A round waits for its slowest signer, so steal is my guess, but no run had dedicated hosts,
   and the worst run had only 14%.
2. **At 45,000 a second, blocks gain no latency.** The builds alternated on set C. A block waits up to 10 ms to form, and at this rate it is small, so the CPU falls by only an eighth. 6de847a was not run at a higher rate.

   | Build | p50, ms | p99, ms | CPU, µs |
   | --- | --- | --- | --- |
   | 6de847a, HTTP/2 | 33, 30, 36 | 80, 58, 92 | 417, 424, 404 |
   | b8055a1e, stream | 38, 43, 32 | 99, 101, 75 | 366, 364, 361 |

3. **3.4 times is not shown.** Five machines of set B had 202 ms at 48,500, and twenty 180 ms at 126,400, which is 2.6 times. Offered 250,000, twenty signed about 239,000 a second by the generators' logs; my time limit ended that run before its check.

## An overload moved all shards from node to node

At 110,000 a second, set A changed leaders 220 times in 20 s, and one generator's signed rate fell from 28,000 to 18,000. A node that judged itself slow gave all its shards to the healthiest successor. The others were still recovering from their own turn,
so one node got everything, and was slow a second later. One machine hides this, because a node that leads more takes the others' cores.

Five Zen 3 machines, which saturate at 51,000, were offered 140,000 a second. The variants alternated. Rates are from the generators' logs at 15 s, and these histories were not checked.

| Variant | Signed a second | New leaders, start included |
| --- | --- | --- |
| Unchanged | 38,900, 38,500, 48,700 | 197, 189, 90 |
| A recovering successor ranks with the good ones unless those are three (kept) | 37,900, 47,900, 49,000 | 162, 78, 121 |
| Also, a slow leader then does not resign at once | 46,700, 49,300, 42,900 | 130, 108, 143 |

The differences are within the noise. The second is kept because the placement model shows its effect: the last good node got all 64 shards, and now at most a third. The third would leave a slow disk in charge during a rolling restart.
Leaders still change too often, and the generators' own queues overflowed in eight of the nine runs. Each change also wakes the waiting calls of all shards, which took 3 to 7% of the CPU. Ten shards instead of 32 signed 52,400 against 50,900.

## One machine, with IFMA

Runs of 20 s on 32 Zen 5 threads, each with its own build's generator. The rates were fixed beforehand.

| Workload | Build | Offered | Signed | p99, ms | CPU, µs | Shed |
| --- | --- | ---: | --- | --- | --- | --- |
| `peak` | b8532517 | 3,000 | 3,179 | 23 | 2,291 | 0 |
| `wide-area` | b8532517 | 3,000 | 3,127 | 396 | 2,415 | 0 |
| `sustained` | f025858 | 20,000 | 19,471 | 457 | 856 | 0 |
| `sustained` | 6de847a | 45,000 | no result | no result | no result | no result |
| `sustained` | b8532517 | 68,000 | 65,951 | 867 | 304 | 0 |
| `one-business` | 6de847a | 15,000 | no result | no result | no result | no result |
| `one-business` | b8532517 | 30,000 | 29,320 | 477 | 364 | 0 |

The two runs of 6de847a gave no result within my limit of 50 s, so these are no pairs. Because the tails were longer than before, 19144f6a then alternated with the final code at 36,000 a second on a machine without IFMA:
204, 154 and 112 ms against 119, 85 and 206, with equal CPU. That shows no regression there, and leaves the difference with IFMA unexplained.

Three earlier alternations of `sustained` gave 19144f6a 297, 392 and 170 ms at 75,000 a second (283 µs), and 6de847a 115 ms at 45,000 (465 µs) and two untraced collapses. Twice its rate is missed with IFMA.
The manual's rows without IFMA are from [the comparison with the release](blocks-against-the-release.md), its faults from [node-health.md](node-health.md) and the window's entry, and its last tables from [history-segments.md](history-segments.md) and [other-calls.md](other-calls.md).
