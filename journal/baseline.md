# Baseline

The first complete commit is `f025858`: five processes, the seal, the demo and the load generator. It already has the vector curve backend and the segmented log, which were built beside it; `curve-arithmetic.md` and `storage.md` give those gains against the plain libraries.

## peak.json on that commit

One 32-core AMD EPYC (Zen 5) virtual machine, the whole 60 s:

| Figure | Value |
| --- | --- |
| Violations; wrongly refused, shed, unanswered | 0; 0, 0, 0 |
| Signed | 3,064/s |
| Latency | p50 14.4 ms, p99 24.7 ms, longest 42.7 ms |
| CPU a payment | 3,832 µs, with `ed25519.Verify` at 69 µs |
| Disk a payment; memory | 951 bytes; 422 MiB |
| Creating 40,000 wallets | 6 to 10 s in other runs, on a busy machine |

With other jobs holding the machine at a load average of 70, the same commit had a p99 of 1.9 s and missed P5 82 times.

## Against later code

Alternately, baseline first, on the same machine. Each run took 10 s, except the first pair against `7e40ce3`, which took 60 s.

| peak.json | Baseline | `7e40ce3` | Baseline | `cf3c954` |
| --- | --- | --- | --- | --- |
| p50, ms | 14.4, 17.3, 16.3 | 6.8, 10.0, 9.3 | 15.3, 15.8, 14.6 | 6.6, 6.2, 6.4 |
| p99, ms | 24.7, 28.5, 34.2 | 14.5, 16.2, 16.3 | 25.7, 26.7, 24.6 | 10.6, 10.2, 10.9 |
| CPU a payment, µs | 3,832, 3,536, 3,545 | 3,676, 3,735, 3,645 | 3,577, 3,572, 3,582 | 3,371, 3,334, 3,327 |

At this rate the CPU hardly falls. A lightly loaded node is not paced, and spends on wake-ups what it saves elsewhere.

The baseline cannot run `capacity.json`: in three alternating attempts on a slower 32-core machine it did not finish a 10 s run within 50 s, and on this one, while busy, it signed 4,400 of 20,000 a second. Its load generator shares the blame (`scheduling.md`). The current figures are in `docs/performance.md`.
