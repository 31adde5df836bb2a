# What the correctness fixes cost together

6bd499d and 9bd9b94 ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores:

```sh
bin/cuvane-bench run workloads/NAME.json --rate R --seconds 20 --json
```

| Workload, rate | Commit | p50, ms | p99, ms | CPU a payment, µs |
| --- | --- | --- | --- | --- |
| `peak`, 3,000 | 6bd499d | 6.0, 5.9, 5.5 | 9.6, 9.9, 8.8 | 3,810, 3,750, 3,680 |
| | 9bd9b94 | 6.8, 6.7, 6.4 | 10.7, 10.1, 9.8 | 3,830, 3,780, 3,680 |
| `capacity`, 20,000 | 6bd499d | 51, 47, 31 | 145, 210, 67 | 1,280, 1,270, 1,240 |
| | 9bd9b94 | 57, 47, 46 | 110, 101, 169 | 1,280, 1,270, 1,270 |
| `base`, 3,000 | 6bd499d | 14.4, 13.6, 13.1 | 28, 27, 26 | 6,610, 6,450, 6,400 |
| | 9bd9b94 | 15.6, 14.3, 15.1 | 30, 28, 29 | 6,660, 6,510, 6,590 |

Both signed the same number of payments a second, and shed none. Below saturation a payment takes about 1 ms longer, which fits
[the third sync](bugs/rollback-detection/crash-forgets-released-entries.md). `capacity` nearly saturates this host, and its runs vary by more than the commits differ.
The figures from separate machines were not measured again.

df41ea4 also [verifies each recorded signature](bugs/forks/leader-records-signed-payment-as-failed.md). In the same comparison, the host withheld CPU time from three of the six runs.
In the others, both commits signed all of `peak` and `base`. At `capacity`, 6bd499d signed 19,600 a second (one run), and df41ea4 18,000 and 17,300, and shed the rest.

6bd499d and ed6c659 then ran in the same way, on a host without IFMA. Later commits change only rejections, clients and certificates.

| Workload, rate | Commit | Signed a second | p50, ms | p99, ms | CPU a payment, µs |
| --- | --- | --- | --- | --- | --- |
| `peak`, 3,000 | 6bd499d | 3,170 | 6.3, 5.9, 5.7 | 10.4, 9.2, 8.9 | 3,800, 3,730, 3,680 |
| | ed6c659 | 3,170 | 7.4, 7.4, 7.3 | 11.1, 11.2, 11.0 | 4,060, 4,120, 4,110 |
| `capacity`, 20,000 | 6bd499d | 19,590, 19,600, 19,610 | 56, 47, 42 | 142, 98, 106 | 1,280, 1,280, 1,270 |
| | ed6c659 | 17,960, 18,220, 18,800 | 444, 403, 291 | 1,420, 1,100, 610 | 1,450, 1,450, 1,410 |
| `base`, 3,000 | 6bd499d | 2,920 | 14.1, 13.8, 13.5 | 27, 28, 27 | 6,570, 6,480, 6,480 |
| | ed6c659 | 2,920 | 17.7, 17.6, 17.4 | 33, 33, 32 | 7,290, 7,360, 7,340 |

The median CPU time of a payment rose by 10 to 13%. `capacity` now overloads this host: ed6c659 shed 32,204, 21,787 and 9,579 calls, and had 256, 54 and 15 violations of P5, with waits of up to 3.0 s. 6bd499d had none of either.

## Entry version 5

c04f5ebe and ac442370 ran alternately, three times each. These are the medians.

| Workload | p99, ms | CPU a payment, µs | Disk bytes a payment |
| --- | --- | --- | --- |
| `peak` | 20.0 to 22.0 | 2,662 to 2,772 | 714 to 1,155 |
| `base` | 21.3 to 23.5 | 6,652 to 7,033 | 964 to 1,462 |

c04f5ebe and ebe3e566 then ran in the same way for 15 s, on an idle machine with 32 cores and no IFMA. `sustained` used `--rate 45000 --clients 32 --transport stream`.

| Workload | Commit | Signed a second | p50, ms | p99, ms | CPU a payment, µs | Disk bytes a payment |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | c04f5ebe | 3,180 | 13.3, 14.0, 12.0 | 21.8, 20.9, 19.6 | 2,821, 2,575, 2,489 | 737 |
| | ebe3e566 | 3,180 | 15.0, 15.2, 14.6 | 23.0, 22.9, 21.8 | 3,041, 2,690, 2,524 | 1,160 |
| `base` | c04f5ebe | 1,476 | 14.5, 15.6, 13.8 | 22.6, 24.2, 22.5 | 6,614, 7,373, 6,494 | 1,258 |
| | ebe3e566 | 1,475 | 17.2, 16.2, 14.7 | 27.2, 25.0, 23.7 | 7,572, 7,258, 7,076 | 1,757 |
| `sustained` | c04f5ebe | 42,169, 43,551, 43,739 | 188, 76, 42 | 1,380, 298, 111 | 571, 541, 526 | 568 |
| | ebe3e566 | 43,673, 43,712, 43,636 | 76, 54, 66 | 189, 142, 232 | 543, 522, 534 | 940 |

At the brief's load the median p99 is 10% higher, and a payment takes 4 to 10% more CPU. Near saturation the runs vary by more than the commits differ: only c04f5ebe's first run shed calls, 25,029 of them. No run had a violation.

c04f5ebe and f7720cfe ran in the same way. `sustained` had `--rate 36000` and `base-sustained` `--rate 14000`, both with `--clients 32 --transport stream`. No run shed a call or had a violation.

| Workload | Commit | p99, ms | CPU a payment, µs | Disk bytes a payment, median |
| --- | --- | --- | --- | --- |
| `peak` | c04f5ebe | 21.9, 21.0, 20.5 | 2,597, 2,790, 2,680 | 737 |
| | f7720cfe | 22.3, 23.1, 21.8 | 2,720, 2,754, 2,591 | 1,162 |
| `base` | c04f5ebe | 22.7, 23.9, 22.9 | 7,262, 7,253, 7,090 | 1,271 |
| | f7720cfe | 24.7, 26.4, 22.8 | 7,449, 7,299, 7,046 | 1,764 |
| `wide-area` | c04f5ebe | 301, 300, 300 | 2,359, 2,347, 2,372 | 750 |
| | f7720cfe | 301, 301, 297 | 2,551, 2,563, 2,388 | 1,144 |
| `sustained` | c04f5ebe | 186, 118, 77 | 622, 591, 611 | 569 |
| | f7720cfe | 76, 99, 64 | 610, 611, 604 | 943 |
| `base-sustained` | c04f5ebe | 49, 71, 48 | 1,464, 1,403, 1,461 | 718 |
| | f7720cfe | 81, 49, 41 | 1,455, 1,467, 1,454 | 1,168 |

The manual's table for one machine now has these runs (K61). Its other figures were not measured again, and it says which release they are from.
