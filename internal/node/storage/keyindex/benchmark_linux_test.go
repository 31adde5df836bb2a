package keyindex

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// fill installs most keys as a checkpoint does, and adds the last 5.8% as commits do. That is just
// below the share at which they merge into the first run, and so the worst case for the filters.
func (f *indexFixture) fill(keyCount int) {
	const batchSize = 4096
	builder, installedCount := f.NewBuilder(), keyCount/1000*942
	var buffer [RecordSize]byte
	for i, high := 0, uint64(disk.FirstHashedPrefix<<56); i < installedCount; i++ {
		record := generateRecord(f.random, f.random.Uint64N(uint64(keyCount/8)))
		high += 1 + uint64(f.random.ExpFloat64()*valueMask/float64(installedCount))
		record.high = high
		if err := builder.AddKey(record.splitFields(&buffer)); err != nil {
			f.t.Fatal(err)
		}
	}
	var err error
	f.runList, err = builder.Finish()
	mustSucceed(f.t, err)
	for records, count := make([]Record, batchSize), installedCount; count < keyCount; count += batchSize {
		for i := range records {
			records[i] = generateRecord(f.random, uint64(count/8))
		}
		f.AddRecords(records)
		f.completeMerges()
	}
}

// evictFiles removes the runs from the page cache, and returns their size.
func (f *indexFixture) evictFiles() (size int64) {
	for _, r := range f.view.Load().runs {
		paths, _ := filepath.Glob(strings.TrimSuffix(r.getPath(), runSuffix) + ".*")
		for _, path := range paths {
			file, err := os.Open(path)
			mustSucceed(f.t, err)
			info, err := file.Stat()
			mustSucceed(f.t, errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
			size += info.Size()
		}
	}
	return size
}

// measureUsage returns the bytes that the process has read from block devices, and those of its live heap.
func measureUsage(b *testing.B) (readSize, heapSize float64) {
	var usage unix.Rusage
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	mustSucceed(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return 512 * float64(usage.Inblock), float64(memory.HeapAlloc)
}

var filterBits = flag.Float64("filter-bits", 5.12, "bits of filter memory for each key of BenchmarkLargeIndex")

// BenchmarkLargeIndex has one stored key as one operation. A billion need 17 GB:
//
//	go test ./internal/node/storage/keyindex -run - -bench LargeIndex -benchtime 1000000000x
func BenchmarkLargeIndex(b *testing.B) {
	const shardCount, lookupCount = 32, 20_000
	var readCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	budget, shards := NewBudget(768<<10, int64(*filterBits*float64(b.N)/8), 500), make([]*indexFixture, shardCount)
	for i := range shards {
		shards[i] = &indexFixture{Index: New(vfs.Default, b.TempDir(), budget), t: b, random: rand.New(rand.NewPCG(uint64(i), 0))}
	}
	runAll := func(metric string, step func(*indexFixture)) {
		var steps sync.WaitGroup
		start := time.Now()
		for _, f := range shards {
			steps.Go(func() { step(f) })
		}
		steps.Wait()
		b.ReportMetric(time.Since(start).Seconds(), metric)
	}
	var size atomic.Int64
	runAll("fill-s", func(f *indexFixture) {
		f.fill(b.N / shardCount)
		size.Add(f.evictFiles())
		f.Close()
	})
	b.ReportMetric(float64(size.Load())/float64(b.N), "bytes/key")
	for _, f := range shards {
		f.view.Store(new(View))
	}
	_, emptyHeapSize := measureUsage(b)
	runAll("open-s", func(f *indexFixture) {
		f.Index = New(fileSystem, f.directory.path, budget)
		if f.runList != nil {
			mustSucceed(b, f.LoadRunList(f.runList))
		}
	})
	runAll("filter-load-s", (*indexFixture).completeMerges)
	startReadSize, heapSize := measureUsage(b)
	b.ReportMetric(8*(heapSize-emptyHeapSize)/float64(b.N), "memory-bits/key")
	for _, cache := range []string{"cold", "warm"} {
		random, start := rand.New(rand.NewPCG(0, 1)), time.Now()
		readCount.Store(0)
		for i := range lookupCount {
			shards[i%shardCount].checkLookup(generateRecord(random, 0), false)
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/lookupCount, cache+"-miss-us")
		b.ReportMetric(float64(readCount.Load())/lookupCount, "reads/miss")
	}
	readSize, _ := measureUsage(b)
	b.ReportMetric((readSize-startReadSize)/lookupCount/(windowPageCount*pageSize), "disk-reads/miss")
	for _, batchSize := range []int{1, 8, 64} {
		for _, f := range shards {
			f.evictFiles()
		}
		random, start, records := rand.New(rand.NewPCG(0, 2)), time.Now(), make([]Record, batchSize)
		for first := 0; first < lookupCount; first += batchSize {
			for i := range records {
				records[i] = generateRecord(random, 0)
				key, _ := records[i].splitFields(new([RecordSize]byte))
				shards[(first+i)%shardCount].Prefetch(key)
			}
			for i, record := range records {
				shards[(first+i)%shardCount].checkLookup(record, false)
			}
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/lookupCount, fmt.Sprintf("cold-miss-of-%d-us", batchSize))
	}
	runAll("close-s", func(f *indexFixture) { f.Close() })
}

func BenchmarkReadPart(b *testing.B) {
	const keyCount = 1 << 23
	f := newIndexFixture(b, 1<<30)
	f.directory.bufferCapacity, f.directory.fileSystem, f.directory.path = 1<<15, vfs.Default, b.TempDir()
	f.fill(keyCount)
	for b.Loop() {
		f.readParts(1<<20, makeBound('r', 0), makeBound('t', 0))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/keyCount, "ns/key")
}
