# Keeping Base signing while an operator is down and others restart

## Problem

A stock belongs to two running processes, and the cheap supply needs all five operators. With one down, two restarts left no three
signers with stock. Three measurements showed that OT itself was not the limit:

| Case | Before | Cause |
| --- | --- | --- |
| 2,000 payments/s on five cores; operator 5 is down, and nodes 1 and 2 restart 5 s apart | 13.8 s, 6,090 calls over 2 s | Each leader ran at most 128 payments. |
| Three operators without stock, round trips of 70 ms, 800/s | 500/s, waits of 11 s (another model's run) | The same: a count divided by a latency is a rate. |
| The same on a link that carries 60/s, 200/s offered | 92 s, 1,884 payments expired | 128 for each leader is 6 s of that link, and a session lives for 5 s. |

One correlation from OT takes about 0.2 ms of CPU at both ends together (`BenchmarkSignature`, Zen 5), a quarter of it SHA-256, and 51 KB.

## What was built

- **One stock.** OT fills batches of 512 in package `supply`, and its own pools are deleted. So its correlations survive a reconnection, count
  in the status, and pass the same single-use guards. Bob uses the partial batch only while he has no other: it becomes Alice's newest, and a late
  commit that named it would make her drop everything older.
- **A refill in idle time,** up to 5 minutes of the peak. A batch from OT takes 3.5 times the memory, most of it at Alice, so she reports her allowance.
- **Rounds spare the smallest stocks.** Nodes report the logarithm of each cover. With one bit for "exhausted", a refilling node would be chosen as soon as it
  had 300 ms of stock, and never get more. Without three stocked signers, rounds keep a stocked pair, which saves two of six correlations, and take the third by latency.
- **The admission limit is the measured rate of OT** times six round trips and 250 ms, divided among leaders by their load. The general window cannot do this:
  it has been measured with stock, and shrinks only after the backlog exists.
- **An engine refuses a session** that would wait for OT for a third of its lifetime. That bounds the backlog that a new leader resumes.
- **`cuvane status --restart`** requires three other signers with a minute of stock in each of the node's shards.
- **A key epoch keeps the stock** for rounds with the earlier shares and seeds. Each batch records its epoch, and each end checks that for itself.

## Results

One run each, on eight cores of a machine whose other cores were busy.

| Case | Before | After |
| --- | --- | --- |
| Two restarts, 2,000/s | 13.8 s | 0.91, 0.96 and 1.64 s on three successive builds, nothing late |
| Four restarts, 2,000/s, through the SDK (`base-restarts.json`) | Not run | 1.32 s, nothing shed |
| 70 ms, 800/s (`base-wide-area.json`) | 500/s | 800/s, p50 0.38 s, nothing shed |
| A link for 60/s, 200/s offered | 92 s, 1,884 expired | About 55/s, none expired. Calls of the first 7 s after the restart took up to 8.3 s. |

The last row's waits are those of about 200 payments that were admitted while there was stock, and of the calls behind them.
A second run, on a later build and busy cores, took up to 7.0 s at first, and then still 2 to 3 s in most seconds. That was not traced.
`sim.TestAdmittedBaseBurstIsSignedInTimeOverSlowLinks` expected the failure of the first calls, until [an empty pool limited the first burst too](pool-on-disk.md#the-fallback).

## What failed

The first refill ran at full speed whenever the node's mean input delay over a second was below 2 ms. That mean is too slow: the p50 during the refill rose from 17 to 181 ms.
A rate that grows linearly, and falls by a tenth in each tick after a busy 100 ms, gave 32 to 93 ms. Five nodes that share five cores still pay for the refill.

## Moving the stock to a successor was not built

| Option | Verdict |
| --- | --- |
| The process passes its stock to its successor over a pipe | It needs both to run at once, so it serves no stop and start, container replacement or reboot. |
| Encrypt the stock, leave it in the peers' memory, and split the key among the three other running operators, each of which returns its part once | One of three is honest, so the move happens at most once, without a file. It moves up to 1 GiB twice, and is a new protocol whose failure reveals keys. |
| **Neither** | The case holds without it. A move also helps only until the stock ends, 20 to 40 minutes of peak load into an outage. After that only OT makes any. |

What remains: on links that carry less OT than the load needs, an operator must wait for `status --restart`, and a stock that ends limits the rate.

## Two waits that were traced and not fixed

Both are from the message times of their simulation tests, seed 1.

| Case | Timeline | Why it stays |
| --- | --- | --- |
| The leader loses power just before the seal, at round trips of 200 ms | Power loss at 0.55 s, a new leader at 1.33, its first round at 1.53, the seal at 1.94, the answer at 2.31 | The shares went only to the old leader, so a second round is needed. The election's silence is already at the limit that congestion control allows. |
| Both preferred signers are silent within an hour of a spoiled payment, at 140 ms | Rounds with them at 0, 0.42 and 0.96 s, one with the suspects at 1.58, the answer at 2.12 | An earlier turn to the suspects would let a dishonest one spoil a payment whenever honest signers slow down. A spoiled payment stays counted, and a late one does not fail. |
