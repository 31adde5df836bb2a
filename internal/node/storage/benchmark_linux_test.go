package storage

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

var (
	paymentRate   = flag.Int("rate", 100_000, "payments per second that BenchmarkNode offers")
	batchPayments = flag.Int("batch", 300, "payments in each state batch of BenchmarkNode")
)

const (
	benchmarkShardCount    = 64
	benchmarkBusinessCount = 1200
	benchmarkWalletCount   = 40_000
	logBytesPerPayment     = 370
	eventSize              = 270
	counterSize            = 60
	reportIntervalCount    = 5
)

// A shardLoad imitates the storage calls of one shard. All values are incompressible.
type shardLoad struct {
	log      disk.Log
	state    disk.State
	entries  chan []uint16 // the wallets of the payments of one log entry
	noise    []byte
	eventIDs [benchmarkBusinessCount]uint64

	latencyMutex *sync.Mutex
	latencies    *[]time.Duration
	appliedCount *atomic.Int64
}

func (l *shardLoad) sliceNoise(random *rand.Rand, length int) []byte {
	offset := random.IntN(len(l.noise) - length)
	return l.noise[offset : offset+length]
}

func (l *shardLoad) run(b *testing.B, random *rand.Rand) {
	var index uint64
	var appends sync.WaitGroup
	batch, batchSize := l.state.NewBatch(), 0
	key := make([]byte, 0, 32)
	for wallets := range l.entries {
		index++
		start := time.Now()
		appends.Add(1)
		l.log.Append(disk.LogWrite{
			Entries:   []disk.Entry{{Index: index, Term: 1, Data: l.sliceNoise(random, len(wallets)*logBytesPerPayment)}},
			HardState: disk.HardState{Term: 1, Vote: 1, Commit: index - 1},
		}, func(err error) {
			if err != nil {
				b.Error(err)
			}
			l.latencyMutex.Lock()
			*l.latencies = append(*l.latencies, time.Since(start))
			l.latencyMutex.Unlock()
			appends.Done()
		})
		for _, wallet := range wallets {
			for keyType, valueSize := range []int{3, 3} {
				key = binary.BigEndian.AppendUint64(append(key[:0], disk.FirstHashedPrefix+byte(keyType)), random.Uint64())
				key = binary.BigEndian.AppendUint64(key, random.Uint64())
				if _, found, err := l.state.Get(key); found || err != nil {
					b.Errorf("Get(%x) = %t, %v, expected a miss", key, found, err)
				}
				batch.Set(key, l.sliceNoise(random, valueSize))
			}
			business := wallet % benchmarkBusinessCount
			l.eventIDs[business]++
			key = binary.BigEndian.AppendUint32(append(key[:0], 'e'), uint32(business))
			batch.Set(binary.BigEndian.AppendUint64(key, l.eventIDs[business]), l.sliceNoise(random, eventSize))
			batch.Set(binary.BigEndian.AppendUint32(append(key[:0], 'w'), uint32(wallet)), l.sliceNoise(random, counterSize))
		}
		l.appliedCount.Add(int64(len(wallets)))
		if batchSize += len(wallets); batchSize >= *batchPayments {
			if err := batch.Commit(); err != nil {
				b.Error(err)
			}
			batch, batchSize = l.state.NewBatch(), 0
		}
	}
	appends.Wait()
}

// generateWallets returns, for each shard, a sample of the wallets that pay there. Wallet traffic
// follows Zipf's law with exponent 1, so the length of a sample is the shard's share of the load.
func generateWallets(random *rand.Rand) (samples [benchmarkShardCount][]uint16, shardSample []uint8) {
	for range 1 << 18 {
		wallet := uint16(math.Pow(benchmarkWalletCount, random.Float64()))
		shard := uint8(wallet % benchmarkBusinessCount % benchmarkShardCount)
		samples[shard] = append(samples[shard], wallet)
		shardSample = append(shardSample, shard)
	}
	return samples, shardSample
}

type usage struct {
	time         time.Time
	cpu          time.Duration
	writtenBytes int64
	maxRSSMiB    int64
	paymentCount int64
}

func measureUsage(b *testing.B, paymentCount int64) usage {
	var resources syscall.Rusage
	mustSucceed(b, syscall.Getrusage(syscall.RUSAGE_SELF, &resources))
	cpu := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	return usage{time.Now(), cpu, resources.Oublock * 512, resources.Maxrss >> 10, paymentCount}
}

func formatInterval(from, to usage, latencies []time.Duration) string {
	slices.Sort(latencies)
	paymentCount := float64(to.paymentCount - from.paymentCount)
	return fmt.Sprintf("history %5.1fM: %6.0f payments/s, %5.2f us CPU, %4.0f B written, append p50 %.1f p99 %.1f max %.0f ms",
		float64(to.paymentCount)/1e6, paymentCount/to.time.Sub(from.time).Seconds(),
		float64((to.cpu-from.cpu).Microseconds())/paymentCount, float64(to.writtenBytes-from.writtenBytes)/paymentCount,
		latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3, latencies[len(latencies)-1].Seconds()*1e3)
}

func measureDirectory(b *testing.B, directory string) (size int64) {
	mustSucceed(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	}))
	return size
}

// offerLoad sends b.N payments to the shards at paymentRate, or as fast as they accept them.
func offerLoad(b *testing.B, store *Store) {
	source := rand.NewChaCha8([32]byte{})
	random, noise := rand.New(source), make([]byte, 1<<20)
	_, _ = source.Read(noise)
	samples, shardSample := generateWallets(random)
	var (
		loads        [benchmarkShardCount]shardLoad
		running      sync.WaitGroup
		latencyMutex sync.Mutex
		latencies    []time.Duration
		appliedCount atomic.Int64
	)
	for shard := range loads {
		load := &loads[shard]
		*load = shardLoad{entries: make(chan []uint16, 256), noise: noise, latencyMutex: &latencyMutex, latencies: &latencies, appliedCount: &appliedCount}
		load.log, load.state = mustOpenShard(b, store, cluster.Shard(shard))
		running.Go(func() { load.run(b, rand.New(rand.NewPCG(uint64(shard), 0))) })
	}
	previous := measureUsage(b, 0)
	start := previous.time
	for offeredCount, interval := 0, 1; offeredCount < b.N; {
		time.Sleep(time.Duration(offeredCount)*time.Second/time.Duration(*paymentRate) - time.Since(start))
		shard, size := shardSample[random.IntN(len(shardSample))], 1+random.IntN(20)
		offset := random.IntN(len(samples[shard]) - size)
		loads[shard].entries <- samples[shard][offset : offset+size]
		if offeredCount += size; offeredCount >= interval*b.N/reportIntervalCount && b.N >= *paymentRate {
			latencyMutex.Lock()
			sampled := latencies
			latencies = nil
			latencyMutex.Unlock()
			current := measureUsage(b, appliedCount.Load())
			b.Log(formatInterval(previous, current, sampled))
			previous, interval = current, interval+1
		}
	}
	for shard := range loads {
		close(loads[shard].entries)
	}
	running.Wait()
}

// measureReads reports the costs of reading the busiest shard of a store that was just opened.
func measureReads(b *testing.B, store *Store) {
	log, state := mustOpenShard(b, store, 1)
	random := rand.New(rand.NewPCG(0, 0))
	var keys [][]byte
	mustSucceed(b, state.Scan(keyindex.StartKey, keyindex.EndKey, false, func(key, _ []byte) bool {
		if random.IntN(100) == 0 {
			keys = append(keys, slices.Clone(key))
		}
		return true
	}))
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	start := time.Now()
	for _, key := range keys {
		_, _, err := state.Get(key)
		mustSucceed(b, err)
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/float64(len(keys)), "hit-us")

	loaded, err := log.Load()
	mustSucceed(b, err)
	start = time.Now()
	size := 0
	for index := uint64(1); index <= loaded.LastIndex; {
		entries, err := log.Entries(index, loaded.LastIndex+1, 1<<20)
		mustSucceed(b, err)
		for _, entry := range entries {
			index, size = index+1, size+len(entry.Data)
		}
	}
	b.ReportMetric(float64(size)/1e6/time.Since(start).Seconds(), "log-read-MB/s")
}

// BenchmarkInstallShard installs a state, with the three keys of one payment as one operation.
func BenchmarkInstallShard(b *testing.B) {
	store, err := Open(Options{DataDir: b.TempDir(), AnchorFile: filepath.Join(b.TempDir(), "anchor")})
	mustSucceed(b, err)
	b.ResetTimer()
	installation, err := store.InstallShard(0)
	mustSucceed(b, err)
	source, key, value := rand.NewChaCha8([32]byte{}), make([]byte, 17), make([]byte, eventSize)
	for keyType, valueSize := range []int{3, 3, eventSize} {
		for i := range b.N {
			_, _ = source.Read(key[5:])
			_, _ = source.Read(value[:valueSize])
			if err := installation.Set(binary.BigEndian.AppendUint32(append(key[:0], disk.FirstHashedPrefix+byte(keyType)), uint32(i))[:17], value[:valueSize]); err != nil {
				b.Fatal(err)
			}
		}
	}
	mustSucceed(b, errors.Join(installation.Commit(disk.LogState{BaseIndex: 1}), store.Close()))
}

// BenchmarkNode imitates one node, with one payment as one operation. CPU time includes flushes,
// compactions and the load generator. For a history of 20 million payments, which needs 15 GB:
//
//	go test -run '^$' -bench Node -benchtime 20000000x -cpu 8 ./internal/node/storage
func BenchmarkNode(b *testing.B) {
	directory := b.TempDir()
	options := Options{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor")}
	environment := environment{vfs.Default, "boot", computeSizes(benchmarkShardCount)}
	store, err := openStore(options, environment)
	mustSucceed(b, err)
	before := measureUsage(b, 0)
	b.ResetTimer()
	offerLoad(b, store)
	b.StopTimer()
	mustSucceed(b, store.Close())
	after := measureUsage(b, int64(b.N))

	store, err = openStore(options, environment)
	mustSucceed(b, err)
	b.ReportMetric(time.Since(after.time).Seconds(), "open-s")
	measureReads(b, store)
	mustSucceed(b, store.Close())
	b.ReportMetric(float64((after.cpu-before.cpu).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(after.writtenBytes-before.writtenBytes)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(measureDirectory(b, directory))/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(after.maxRSSMiB), "max-RSS-MiB")
}
