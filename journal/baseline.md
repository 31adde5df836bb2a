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

On another host, three alternating runs of 20 s gave the baseline a p50 of 10.6, 10.6 and 12.1 ms, a p99 of 20.5, 20.0 and 21.7 ms, and 3,163, 3,093 and 3,340 µs.
`64ac9b5` had 4.8, 5.7 and 5.1 ms; 8.2, 10.1 and 8.8 ms; and 3,347, 3,417 and 3,472 µs.

That host had bursts of system time, and `ed25519.Verify` took 90 µs instead of 70. Its figures looked like a gain on `capacity.json` and a regression on
`hot-wallet.json`. Alternating with `bb26a54` showed neither: 530 to 616 against 510 to 522 µs, and a p99 of 700 and 1,259 against 1,097 and 1,417 ms.

At this rate the CPU hardly falls. A lightly loaded node is not paced, and spends on wake-ups what it saves elsewhere.

The baseline cannot run `capacity.json`: in three alternating attempts on a slower 32-core machine it did not finish a 10 s run within 50 s, and on this one, while busy, it signed 4,400 of 20,000 a second. Its load generator shares the blame (`scheduling.md`). The current figures are in `docs/performance.md`.
