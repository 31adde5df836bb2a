package ledger

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/node/storage"
)

var (
	shardPaymentCount = flag.Int("payments", 20_000, "payments of each shard in BenchmarkReplicas")
	shardWalletCount  = flag.Int("wallets", 625, "wallets of each shard in BenchmarkReplicas")
)

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReplicas measures what a node spends on the ledgers and the state of its 64 replicas. They
// apply small entries in random order, so each entry finds the CPU's caches cold, as it does on a node.
// serial-ns is the time on the shards' event loops, and cpu-ns adds the store's background work.
//
//	go test -run '^$' -bench Replicas -benchtime 1x ./internal/core/ledger -payments 100000
func BenchmarkReplicas(b *testing.B) {
	const shardCount, flushDirtyCount, cacheSize = 64, 8192, 1 << 30
	f, setupEntryCount := newLoadedFixture(b, *shardWalletCount, *shardPaymentCount, 2)
	for b.Loop() {
		directory := b.TempDir()
		options := storage.Options{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor")}
		store, budget := must(storage.Open(options)), state.NewCacheBudget(cacheSize)
		var ledgers []*Ledger
		for shard := range cluster.Shard(shardCount) {
			_, state, err := store.OpenShard(shard)
			l := must(Open(Config{Manifest: testManifest, State: must(state, err), Chains: testChains, Observer: NoObserver{}, CacheBudget: budget}))
			l.preparer.verifySignatures = verifyFakeSignatures
			for i, entry := range f.entries[:setupEntryCount] {
				must(0, l.Apply(uint64(i+1), entry))
			}
			ledgers = append(ledgers, must(l, l.Flush()))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		random, start, startCPU := rand.New(rand.NewPCG(1, 1)), time.Now(), getProcessCPUTime()
		var longestFlush time.Duration
		for running := slices.Clone(ledgers); len(running) > 0; {
			// Shards with low numbers are busier, so the shards do not all flush at the same time.
			i := min(random.IntN(len(running)), random.IntN(2*len(running)))
			l := running[i]
			must(0, l.Apply(l.meta.Head.Index+1, f.entries[l.meta.Head.Index]))
			if l.GetDirtyCount() >= flushDirtyCount {
				flushStart := time.Now()
				must(0, l.Flush())
				longestFlush = max(longestFlush, time.Since(flushStart))
			}
			if l.meta.Head.Index == f.meta.Head.Index {
				expectEqual(b, "head", l.GetHead(), f.GetHead())
				running = slices.Delete(running, i, i+1)
			}
		}
		elapsed, paymentCount := time.Since(start), float64(shardCount**shardPaymentCount)
		must(0, store.Close())
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(getProcessCPUTime()-startCPU)/paymentCount, "cpu-ns/payment")
		b.ReportMetric(float64(elapsed)/paymentCount, "serial-ns/payment")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/paymentCount, "B/payment")
		b.ReportMetric(float64(after.Mallocs-before.Mallocs)/paymentCount, "allocs/payment")
		b.ReportMetric(longestFlush.Seconds()*1e3, "longest-flush-ms")
		runtime.GC() // The next collection then has nothing to sweep.
		startCPU = getProcessCPUTime()
		runtime.GC()
		b.ReportMetric((getProcessCPUTime()-startCPU).Seconds()*1e3, "collection-cpu-ms")
		runtime.KeepAlive(ledgers)
	}
}
