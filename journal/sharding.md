# Sharding by business

## Problem

One Raft log has one leader and one apply loop. At about 25 µs of apply time per payment on the test machines, one loop ends near 40,000 payments/s, and the leader alone would verify, coordinate and answer every request.

## Options

| Unit | For | Against |
| --- | --- | --- |
| One log | Simplest | One core and one leader for everything |
| A log per wallet | No hot shard but a hot wallet | A business cap or policy spans wallets, so a payment needs a cross-shard transaction; 40,000 Raft groups |
| A fixed number of logs, by hash of the business | Everything that a payment touches is in one log | One business cannot exceed one shard |

We chose the third. The ceiling of one business is the price, and `docs/performance.md` gives it.

## How many shards

The first default was 64, because eight shards leave 23% of the workload's skewed traffic on one. The largest business alone has about 13%, so no count gets below that.

The cost of more shards showed only on real nodes. A log entry costs 27 to 30 µs of CPU over five replicas whatever it holds (`recovery.md`), and a payment needs two entries unless it shares them. At 20,000 payments/s over 64 shards, a typical shard sees one payment every 4 ms, so hardly any entry is shared. Heartbeats also grow with the count.

The default is now 32, which still gives four replicas to each of eight nodes per operator. The alternating measurement of 64 against 32 is in `scheduling.md`.
