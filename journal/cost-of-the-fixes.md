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
[the third sync](bug-crash-forgets-released-entries.md). `capacity` nearly saturates this host, and its runs vary by more than the commits differ.
The figures from separate machines were not measured again.

df41ea4 also [verifies each recorded signature](bug-leader-records-signed-payment-as-failed.md). In the same comparison, the host withheld CPU time from three of the six runs.
In the others, both commits signed all of `peak` and `base`. At `capacity`, 6bd499d signed 19,600 a second (one run), and df41ea4 18,000 and 17,300, and shed the rest.
