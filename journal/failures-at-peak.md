# Seven failures at peak, reproduced on one machine

## Problem

[Separate machines](limits-on-many-machines.md) and a recorded fault run showed seven failures of c8d825a9, mostly in single runs, and two without a cause.
A redesign of placement and admission needs each as a command, and needs its cause.

## Method

One 32-core AMD EPYC virtual machine with IFMA, whose other cores and disk were busy. Each node had two cores of its own, or one where stated, and the generator six, or three.
Round trips were 2 ms unless stated. Every node was c8d825a9's. **Each row is one run**, so a difference of a few tens of percent means nothing.

```sh
GOMEMLIMIT= taskset -c 16-31 bin/cuvane-bench run workloads/stress/NAME.json --node-binary OLD/cuvane \
  --node-cores 2 --transport stream --clients 16 --keep --report report.json FLAGS
```

The saturation rate was 28,666 a second, and 24,530 with two operators down. With one core and `--steal 0.15` it was 10,655. Three small nodes thus sign 86% of what five do,
probably because much of their work is a replica's, which every node repeats. Failures need a higher fraction of saturation here than on eight cores.

## Results

| Failure | `NAME FLAGS` | Result | Causes |
| --- | --- | --- | --- |
| 1. Two killed | `kill-with-slow-survivor`: 40% load, and a survivor with half its CPU | **Not reproduced.** 0.94 s, nothing shed, 36 changes of leader | |
| | The same, `--load 0.6 --saturation 28666 --steal 0.15` | 1.95 s, 97,126 shed, 60 changes | |
| | The same, `--node-cores 1 --rate 6000 --steal 0.15 --steal-burst 50ms` | 2.5 s, 25,362 shed, 75 changes | |
| | The same, `--node-cores 1 --load 0.7 --steal 0.15` | **18.1 s**, 85,422 violations of P5, 235 changes. 2,408 signed a second for 18 s, and least after the return. | A, B, C |
| | `kill-at-peak` | 2.5 s, 112 changes. The survivors signed 12,937 a second, 53% of what three can. | A, D |
| 2. Overload | `double-load` | **Not reproduced.** 29,318 a second, 1.8 s, 16 changes | D |
| | `double-load --saturation 28666 --steal 0.22` | 17,887 a second, which is 80% of the capacity that remains. 3.3 s, 91 changes. | A, D |
| | `double-load --seconds 21`, with the middle phase at four times saturation | 20,870 a second and 6.8 s. The generator lagged by 1.6 s at the median. | Not separated |
| 3. Many nodes | `many-nodes --node-cores 1 --rate 12000`, with two nodes for each operator | 55 changes and 12 replica moves in 30 s. Two shards moved **to** the group with both slow nodes. | A, F |
| 4. No fault | `steady --rate 14000 --seconds 20 --round-trip 30ms` | 20 changes. Two nodes led nothing at the start. | E, F |
| | The same with `--sync-delay 2ms`, or `--steal 0.15`, instead of distance | 6 and 2 changes | F |
| 5. Long outage | `long-outage --node-cores 1 --rate 5000 --seconds 150 --steal 0.2` | At most 1.5 s during the outage. After the return **38.2 s**, with no recovery in 40 s. 677,329 failed attempts, 7,989 shed, 326 changes. | B, C, A |
| 6. Burst | `burst --transport http2 --clients 1000`, to 17,000 a second | **Not reproduced.** 0.58 s | |
| | The same with `--rate 270`, to 32,000 a second, three runs | 4.1, 3.2 and 5.1 s, with nothing shed. The generator lagged by up to 3.4 s. | G |
| | To 18,000 a second after 95 s without calls | 4.1 s, with nothing shed. The generator lagged by up to 3.1 s. | G |
| 7. Unknown outcome | `pause-then-kill --transport sdk`, with 2% conflicts | 3 unknown outcomes, after 0.5, 0.6 and 1.4 s. None with the fix. | H |

On Base at 30 ms, `kill-at-half --base-share 1 --round-trip 30ms` measured a saturation rate of 9,682. It shed nothing, and its longest wait of 1.12 s missed the target of 1 s.

No run broke P1 to P4. Twenty nodes were **not measured**: six runs with 40,000 wallets and 30,000 payments a second did not finish in the 100 s that they were given. So large checkpoints, and a group that gives away nearly all
its replicas, remain untested. The runs with one core also meet the known issue of sudden overloads on such nodes, and the two worst rows have no repeat on two cores.

## Causes

**A. Lateness moves all of a node's shards onto nodes that are just as busy.** `Assessor.Update` compares a node's latency with its peers'. Under overload that is queueing, so whoever has the longest queue is late.
One interval as `slow` makes `mustResign` true for every shard, and `updateWeight` cuts the weight at once, and doubles it only in 3.5 s. In `kill-at-peak`, node 3 was slow for 95 ms, with 28 ms of CPU delay, and led nothing for 4 s.
The other two then had 14,000 calls waiting. Next node 5 was slow, and then node 3 again. Each turn moved about 15 shards, and a node without shards left a quarter of its CPU idle.

With `lateness` fixed at 0, `kill-at-peak` had 36 changes instead of 112, and signed 16,738 a second instead of 12,937. Its longest wait was 1.8 s, so P5 held. That is still only 68% of what three nodes can, so A is not the only loss.
The same experiment on `double-load --steal 0.22` signed only 5,865 a second, but shed at half load and had slow syncs: other programs disturbed it, so it shows nothing.

**B. The window is several times the work in flight, so nothing is shed.** `class.shouldShed` returns false while the class's queue is empty, and calls queue there only once the window is full.
During the long outage the windows were 10,000 to 12,000, for 300 to 800 running payments. In the collapse they *grew* to 29,000, while 1,000 to 6,000 ran and none waited. The `verify` stage took 0.5 to 1.8 s instead.
By reading, four things keep the window open:

- `targetLatency` includes the measured round trips, writes and unmasking, which the load itself raises, up to 1 s.
- `maxSize` extrapolates one tick's completions, which arrive in bursts, and never falls while the latency is below that target.
- A call that times out is no completion, and `releaseAbandoned` frees its part of the window after 1.6 s.
- The latency counts from a call's start, so the window sees neither the queue of unverified calls nor the sockets.

**C. Timeouts multiply the load.** A call that B admitted gets 503, and the client sends it to another node, which forwards it. The long outage had 716,307 hedges for 750,000 calls. `forwardTable.handleTimer` scans and sorts all open calls
every 20 ms, and wakes all of them at each change of leader: 23% of one survivor's profile. All three survivors then also became `behind` or `starved`, and a starved node refuses every call.
The return is the trigger: within 4 s the survivors' completions fell from 5,000 a second to 2,000. Serving the catch-up is the likely reason, but no profile covers those seconds.

**D. A 429 comes late.** `removeLate` sheds an admitted call only after `getMaxWait`, which is up to 1.5 s, or half of that once the overload is recognized. In `double-load` the median 429 took 10 ms, but the 99th percentile 1.1 s.
Shedding itself is cheap on streams: all HTTP handling was 7% of the profile at twice saturation.

**E. A node that uploads makes the others look slow.** `updateLatency` subtracts `GetChunkDelay`, a constant 60 ms, from the round trip for a second after each chunk, and reports the result to its peers.
At 30 ms that hides the whole distance. While three nodes created wallets, the other two were `slow` with 0.4 ms of CPU delay, 3 ms of disk and the usual 34 ms of network. They gave up all shards, and regained them one by one over the next 18 s.
Without the subtraction no node was ever slow, and the run had 8 changes instead of 20. By reading, any large policy edits on three leaders do the same. It is not fixed, because it is an input of the placement that is to be replaced.

**F. Balancing follows request rates, and ignores cost and capacity.** Leaders are first placed by wallet counts, and move again once rates are known, at a margin of an eighth. That explains the 6 changes with slow syncs, all in the first 6 s and without a change of health.
`computeReplicaLoads` has no term for a node's speed. With ten nodes, ten of the twelve moves took two shards to the group whose `unmask` took 21 to 24 ms, from the one where it took 8 to 10. The other two moved one replica there and back.

**G. In the burst, the generator collapsed first.** A call over HTTP/2 cost it 200 to 250 µs, and 430 with new connections, against 100 on a stream. So 32,000 a second need more than its six cores.
The nodes shed nothing, and their queues were mostly empty. The late answers then caused up to 66,000 hedges. The same burst over 16 streams waited 0.66 s. With eleven cores for the generator and one for each node,
a burst above the nodes' capacity had a lag of at most 77 ms, 9,091 calls shed, and a longest wait of 1.8 s; 16 clients gave 1.8 s too. TLS handshakes were 5% of the nodes' profile after the 95 s.

One part was a bug. The generator sized the interval between its garbage collections by the *first* phase, so a run that began idle collected four to six times in the burst instead of once. In alternating runs, three with the fix had a median lag of 2 to 6 ms, and two without it 159 and 863.
They still waited 2.8 to 4.1 s, with a lag of up to 2.1 s. So **a run is evidence about the nodes only if its `lag_ms` is small.** The original run's output was not available, so that its 12 s had this cause is an inference.

**H. The unknown outcome was a real conflict** that `SubmitPayment` [did not resolve](bugs/sdks-and-commands/submit-payment-conflict-unknown.md). It is fixed.

## How the conditions are made

| Condition | Choice | Measured | Not chosen |
| --- | --- | --- | --- |
| Round trips | TCP proxies in a child process, whose Go timers a 200 µs timerfd keeps precise | Late by 0.1 ms at the median and 0.4 to 1.5 at the 99th percentile, up to 26,000 payments a second. It used 1.2 cores at 14,000. Nodes measure about 1.5 ms more than is set, their own queues included. | netem needs root, and this kernel lacks it. In the generator's process, the proxies would share its pauses. |
| Lost CPU | SIGSTOP and SIGCONT in bursts, corrected for late timers | 15.0, 22.0, 40.0 and 50.0%, as set | A quota spares an idle node. A real-time spinner needs root, and would block kernel threads. Unlike a host, signals stop all of a node's cores at once. |
| Slow syncs | A loop device on FUSE, which delays each flush | With 2 ms, the fastest sync took 3.5 to 6 ms, and the log's mean was 10 | Intercepting `fdatasync` would miss `O_DSYNC` and `io_submit`. |

The delay of a sync is the least exact: the device serves flushes in turn, and one commit can need several. Set it by the `log_sync` that a run reports.
