# The black-box schedules on one machine

The driver ran these at d8a5e15, with seed 1 and their background workloads, on 20 of a virtual machine's 32 cores. Other tests used the rest.
Every violation that was read is a wait above 2 s outside an outage. None was traced.

| Schedule | Recorder's longest wait, without wallet creation | Result |
| --- | --- | --- |
| B | 3.3 s | Failed: 678 recorded calls and 342 background payments were late. The recorded ones follow the wipe at 5 s, the bad links at 80 s and the outage at 152 s. |
| C | 1.1 s | Passed |
| D | 1.9 s | Failed in the background workload, whose report was deleted unread. A second run, made to read it, passed. |
| E | 1.3 s | Failed: 1,947 background payments were late. |
| `expiry` | 2.3 s | Failed: 90 calls from the backlog of the 35 s outage were late. |
