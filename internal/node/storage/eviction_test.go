package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

// BenchmarkEviction writes four million events to one of 64 shards, with counters and some policies, and without hashed
// keys. It evicts them either meanwhile or, as after an upgrade, afterwards. It reports what stays on the fast disk.
func BenchmarkEviction(b *testing.B) {
	const eventCount, batchSize = 4_000_000, 2000
	for name, isContinuous := range map[string]bool{"continuous": true, "migration": false} {
		b.Run(name, func(b *testing.B) {
			store, err := Open(Options{DataDir: filepath.Join(b.TempDir(), "data"), AnchorFile: filepath.Join(b.TempDir(), "anchor"), ShardCount: 64})
			storagetest.MustSucceed(b, err)
			defer store.Close()
			_, stored := mustOpenShard(b, store, 0)
			segments, source := new(historytest.Store), rand.NewChaCha8([32]byte{})
			tiered := history.NewOfflineService(cluster.ID{}, history.StandardLimits, segments).OpenBlocking(0, stored)
			directory, random := locateState(store.directory, 0, store.shards[0].log.Generation).Directory, rand.New(source)
			meta, value := record.Metadata{Version: logformat.CurrentEntryVersion}, make([]byte, 180)
			var eventCounts [20]uint64
			var peakSize uint64
			var evictionTime time.Duration
			for ; meta.Head.Index < eventCount/batchSize; meta.Head.Time += time.Second.Milliseconds() {
				batch := tiered.NewBatch()
				for range batchSize {
					business := random.IntN(1 + random.IntN(len(eventCounts)))
					eventCounts[business]++
					_, _ = source.Read(value[:100])
					key := binary.BigEndian.AppendUint64([]byte{state.PrefixEvent, 0, 0, 0, byte(business)}, eventCounts[business])
					batch.Set(key, append(binary.AppendUvarint([]byte{1}, uint64(meta.Head.Time)), value...))
					batch.Set(binary.BigEndian.AppendUint32([]byte{state.PrefixWalletCounters}, random.Uint32N(600)), value[:40])
				}
				meta.Head.Index++
				batch.Set(binary.BigEndian.AppendUint32([]byte{state.PrefixWalletPolicy}, random.Uint32N(600)), value)
				batch.Set([]byte{state.PrefixMetadata}, meta.Append(nil))
				storagetest.MustSucceed(b, batch.Commit())
				startedAt := time.Now()
				if isContinuous && meta.Head.Index%15 == 0 || meta.Head.Index == eventCount/batchSize {
					tiered.EvictBacklog()
					segments.DeleteAll()
					evictionTime, peakSize = evictionTime+time.Since(startedAt), max(peakSize, store.measureFiles(directory))
				}
			}
			time.Sleep(20 * time.Second) // for the compactions
			b.ReportMetric(float64(evictionTime.Nanoseconds())/eventCount, "eviction-ns/event")
			b.ReportMetric(float64(peakSize>>20), "peak-MiB")
			b.ReportMetric(float64(store.measureFiles(directory)>>20), "final-MiB")
		})
	}
}
