# Overload control

**Problem.** At three times its capacity the cluster should keep 80% of its peak rate, answer the rest with 429 at
once, and be back to normal within 3 s. One runaway wallet should at most double the others' p99, yet one wallet may
use 10,000/s when there is room. Nothing may be shed during a failover, at a 70 ms round trip, or on a slow machine
with a light load.

**Options that I reasoned about and did not build.** A fixed in-flight limit must be about 3,000 to survive a pause of
a second, which is 5 s of work for a leader that signs 600/s. A limit that falls whenever latency rises cannot tell an
overload from a failover or from distance.

**Design.** The limits are loose (32,768 payments, 4,096 for a wallet) until the leader detects a queue that does not
shrink although payments complete. The completion rate is then its capacity. The limit becomes capacity × (base
latency + 100 ms, or twice a longer base), and a wallet's limit capacity × 1.5 × base latency. Shares are dynamic
thresholds: a business may hold four times the unused capacity, and a wallet four times what its business may still
take. Admission runs before parsing and verification. Admin calls, reads and long polls have separate limits.

## In a queueing model

`go test ./internal/server -run Gate -v` runs the real gate against one FIFO queue in simulated time. In the model
shedding costs nothing.

| Load | Rate once settled | p99 once settled | p99 of the whole overload |
| --- | --- | --- | --- |
| 3× capacity, 10 ms base | 100% | 109 ms | 930 ms |
| 1.2× | 100% | 109 ms | 717 ms |
| 10× | 100% | 109 ms | 1,800 ms; 15,525 timeouts at the onset |
| 3×, 300 ms base | 100% | 599 ms | 1,398 ms |
| One wallet at 3×; others' p99 was 15 ms | 100% | 27 ms for the others | 232 ms for the others |

| Change, for the runaway wallet | Before | After |
| --- | --- | --- |
| Wallet limit of 1.5 instead of 2 base latencies | others' settled p99 36 ms | 27 ms |
| A permanent limit of 4,096 for a wallet | others' p99 over the whole overload 952 ms | 232 ms |
| Not counting the heaviest wallet's excess against the others | 2,871 of their payments shed | 0 |

The three went in together; each row shows the figure that its change was aimed at.

## On real processes

Five nodes shared four cores and `cuvane-bench` had four others, on a 32-core virtual machine whose load average from
other jobs was 22 to 65. Each row is one run, and the node's code was changing, so read them as orders of magnitude.
A steady 3,500/s was just past capacity: it signed 3,100 to 3,500/s.

| Version | Offered | Signed per second in the overload | Latency |
| --- | --- | --- | --- |
| Growth and standing-queue rules only | 12,000/s | 1,174 over the run; 49,083 unanswered | p50 35 s; no recovery |
| The same | 9,000/s | 1,911 over the run | p50 2.6 s; first shed after about 6 s on the node traced |
| With the scheduler rule | 7,500/s | 2,900 to 4,700 | p50 130 to 170 ms after the first second; normal 1 s after the end |
| The same | 11,000/s | 1,177 in the second second, then 3,200 to 4,300 | p50 135 to 185 ms from the third second; normal after 1 s |
| With the steady base latency | 11,000/s | 5,400 to 7,200 | p50 94 to 125 ms after the first second; normal after 1 s |
| Final | 20,000/s | 2,200 to 7,400 | p50 1.0 to 2.8 s; normal after 2 s |

**The model misled me.** It passed while the real cluster collapsed. Clients have a bounded number of connections, so
the queue stood in the client and never grew at the gate; and with saturated CPUs the counts of consecutive 100 ms
intervals varied tenfold, so no rule about every interval held. Go's scheduling delay separated the cases: its mean
was 0.1 to 0.35 ms at 1,000/s and mostly 1 to 20 ms in the overload. Three of four intervals above 1 ms, with a slow
queue of 192 or more that is not shrinking, now count as an overload.

**Two false alarms at a 70 ms round trip.** The first completions are retries and refusals, which made the base
latency look short; it is now learned only from steady intervals. A rising load fills the pipeline as an overload
does; growth now counts only above 1.5 times the base latency. Requiring 2 times cost 3,967 timeouts in the model.

## Not shown

- `wide-area.json` shed 0 of 16,690 payments in one run, but 182, 1,067 and (final version) 401 of 19,948 in others,
  at load averages of 28 to 66 and a p99 of 580 to 2,579 ms. It has not run on an idle machine. `failover.json` shed
  nothing in one run of 30 s.
- The runaway wallet's bound holds only in the model. In two real runs at 10,000 and 12,000/s, the others' p99 rose
  from about 80 ms to 7 s or more. The generator lagged by 3 s in both, so they do not show which side failed.
- A 429 costs 38 µs of CPU, mostly in the kernel and TLS ([http.md](http.md)). At three times capacity that leaves 80%
  of the peak only while a signed payment costs about 420 µs or more; at 250 µs it leaves 64%.
- A wallet that raises latency to anything below 100 ms is not limited. It looks like a permitted hot wallet.
- If the round trip rises sharply, the old base latency stays for up to a minute, and so it does after an interval
  with only retries. A leader that is also short of CPU then sheds more than it must.
