# A retried payment waits for as long as the CPUs are short

**Found by** models that tested load and power loss. **It is open.**

**Cause.** Signing on Base without a correlation pool takes about twice the CPU, and a restart, a replay or a resharing takes more. The load then exceeds the capacity, and the busiest business is shed first. A payment that is repeated after each 429 gains no priority by its age.

| Case | Longest wait with retries | Trace |
| --- | --- | --- |
| Two restarts with an operator down, 2,000 Base payments a second on five cores | 14.2 and 14.8 s | The nodes used 4.5 to 5.0 cores. Each of 104,594 attempts that a node answered had its response within 1.71 s. |
| `base-outages.json` on eight cores | 52,670 calls reached the SDK's 30 s | The nodes and the generator took 3.05 ms for a payment, so 3,000 a second need over nine cores. |
| Two nodes return from a tenth of their speed, on five cores | 1.45, 2.07 and 3.5 s | Their replay took half of the cores. |
| A reboot of all five, 40,000 wallets, 3,000 a second through the Go SDK on six cores | 1.06 s from readiness, which took 4 to 5 s | The earlier 8.5 s had HTTP/1.1 clients on the nodes' cores, and was not repeated. |
| [An operator's replacement](../base-supply/replacement-drops-the-correlation-pool.md) | 4.3 s | Not repeated |

Two causes of such waits were not a lack of CPU, and are fixed: [slow disks](../elections/late-answers-after-cuts-in-a-row.md) and [a slow fourth operator](slow-fourth-operator-shrinks-the-window.md) shrank the window.

For a real shortage, no fix was tried. The test's deficit is 3,200 payments, or 2 s of work, so only nearly first-in, first-out service of all businesses could pass it. One runaway business would then delay all others by
1.6 s, which `intake.TestOverloadKeepsTheRateAndEndsAtOnce` forbids at nearly the same load. Serving retries by age would only move the wait to other businesses' new payments.

**Test.** `intake.TestRetriedPaymentIsAnsweredInTimeWhileCPUsAreShort` is expected to fail. It models the shortage, not its sources.
