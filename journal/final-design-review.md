# Final design review

A model that did not write the code read it at bb26a54 against the style anchors: first one payment from socket to
signature, then the other packages. It did not read `crypto/curve`, `crypto/dkls`, `transport`, `sim`, most of `wire`,
the operator and business tools, the SDKs or the tests. The scans for clones, dead code and length covered all Go code.

The payment path is seven steps in five packages (`server`, `shard`, `coordinator`, `ledger`, `signer`), with `node` as an
adapter. No function exceeds 70 lines. The clone scan found 89 pairs; those outside tests are generated assembly or
alike only in shape, and none was worth merging. Every duplicate below was found by reading.

## Bugs

Each has a test that fails on the old logic.

1. **A read could outlast its deadline.** `backend.Read` waited for a callback that had started, so a state read on a
   stalled disk held the call on the leader for the whole stall: 1 min against a deadline of 1 s in virtual time. The server
   already handled a late callback, so two layers solved one race. `Read` and `ReadReplica` now share `awaitRead`.
2. **A chunk's timeout started when the previous chunk arrived.** After a throttled write of a second or more, the fetcher
   sent the next request twice and lost one of four attempts. `Tick` now sends that request.

## Changed

- Files with several jobs: `shard/set.go` (balancing), `ledger/apply.go` (requests), `ledger/submit.go` (decisions) and
  `replica/leader.go` (transfer, promotion) are split. `node/audit.go` and `solana/derive.go` joined the files of their types.
- `Shard.call` was passed around as `Post` while `Shard.post` was another method. They are now `post` and `postToMember`.
- Duplicates: the audit's own signature check, three loops from an operator set to numbers, the responsive operators in
  the metrics, the key comparison in `cache.trim`. `forEachPrefetched` is gone.
- Unused: `replica.Status.RecoveryIndex` and the JSON tags of `alarm.Alarm`.
- Names: `debt`, `pressure`, `rivals`, `exercise`, `Store.recover`, and the third type called `gate`.
- Untrue comments: `disk.LogState`, `RecordVerifier`, `Backend.ReportOverload`.

`ledger.BenchmarkPayments`, alternately on a shared machine, in ns per payment as median (worst). Allocations are equal.

| State | Runs | Before | After |
| --- | --- | --- | --- |
| none | 5 | 6,878 (7,217) | 6,736 (7,191) |
| Pebble, old binary first | 5 | 9,200 (9,520) | 9,571 (9,844) |
| Pebble, new binary first | 8 | 9,978 (11,596) | 9,924 (11,081) |

The first Pebble series looked 4% slower, and the second did not repeat that.

## Left

| Finding | Reason |
| --- | --- |
| A request's index key is hashed for the prefetch and again for the lookup | It costs 140 ns, 1.5% of applying a payment. Keeping the key would make verdicts depend on the prefetcher, which may find the wrong business. |
| `closeGate` scans a shard's payments | It takes 10 µs for 1,000 in flight with a warm cache, once for each gate. Counters would cost every payment instead. |
| `server/route.go` and `wire/request.go` both match paths | The second decides verdicts on old log entries, so it must not change with the HTTP routes. |
| `replica` and `storage` have varint readers of 15 to 25 lines | Neither imports `wire`, and each owns its format. |
| `node`, `audit` and `sim` each build the map of chains | It is one line, and sharing it takes a new package. |
| `Ledger.GetPayment`, `Event.Encode`, `group.ID.Subtract` and `Multiply` have no caller in the product | They are wrappers of a few lines. The simulation or another package's tests use all but `Multiply`. |
| `history` and `verifier` repeat rules of `policy` and the chains | They are the independent checkers. |
| `advanceFetch` drops a verified checkpoint without `Abort` if the background queue is full | That takes 16,384 queued tasks, and was not reproduced. It fetches again, and the next start removes the files. |
