package keyindex

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const testBufferCapacity = 256

var mustSucceed = storagetest.MustSucceed

func generateRecord(random *rand.Rand, sequence uint64) Record {
	return Record{disk.FirstHashedPrefix<<56 | random.Uint64()>>8, random.Uint64(), random.Uint64()<<56 | sequence}
}

type indexFixture struct {
	*Index
	t          testing.TB
	fileSystem vfs.FS
	readCount  atomic.Int64
	// beforeWrite may be nil.
	beforeWrite func()
	runList     []byte
	records     []Record
	random      *rand.Rand
}

func newIndexFixture(t testing.TB, filterSize int64) *indexFixture {
	f := &indexFixture{t: t, random: rand.New(rand.NewPCG(1, 1))}
	f.fileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			f.readCount.Add(1)
		} else if operation.Kind == errorfs.OpFileWrite && f.beforeWrite != nil {
			f.beforeWrite()
		}
		return nil
	}))
	f.Index = New(f.fileSystem, "/", NewBudget(testBufferCapacity*RecordSize, filterSize, 32))
	return f
}

func (f *indexFixture) fillBuffer() {
	for range testBufferCapacity {
		f.records = append(f.records, generateRecord(f.random, uint64(len(f.records)/8)))
	}
	f.AddRecords(f.records[len(f.records)-testBufferCapacity:])
}

func (f *indexFixture) completeMerges() {
	for f.BeginMerge() {
		mustSucceed(f.t, f.Merge(f.t.Context(), func(runList []byte, _, _ uint64) error {
			f.runList = runList
			return nil
		}))
	}
}

func (f *indexFixture) checkLookup(record Record, expected bool) {
	f.t.Helper()
	key, expectedValue := record.splitFields(new([RecordSize]byte))
	if value, found, err := f.Get(key); err != nil || found != expected || found && string(value) != string(expectedValue) {
		f.t.Fatalf("Get(%x) = %x, %t, %v, expected %x, %t", key, value, found, err, expectedValue, expected)
	}
}

func TestIndexBeyondItsFiltersReadsTwiceForANewKey(t *testing.T) {
	const filterSize, lookupCount = 4 << 10, 100
	f := newIndexFixture(t, filterSize)
	for range 400 {
		f.fillBuffer()
		f.completeMerges()
		f.checkLookup(f.records[f.random.IntN(len(f.records))], true)
		f.readCount.Store(0)
		for range lookupCount {
			f.checkLookup(generateRecord(f.random, 0), false)
		}
		usedSize := 0
		for _, r := range f.view.Load().runs {
			usedSize += r.measureFilter()
		}
		// The margin covers false positives, and the estimate for a group whose last page is nearly empty.
		if f.readCount.Load() > 2.3*lookupCount || usedSize > filterSize {
			t.Fatalf("%d keys: %d lookups made %d reads, and the filters take %d bytes", len(f.records), lookupCount, f.readCount.Load(), usedSize)
		}
	}
	largest := f.view.Load().runs[0]
	if size := float64(largest.getFilterOffset()+largest.FilterSize) / float64(largest.RecordCount); size > 16.2 {
		t.Errorf("a key takes %.2f bytes, expected at most 16.2", size)
	}
	if f.Close(); f.directory.recordCount.Load() != 0 || !f.directory.keptFiles.TryAcquire(16) {
		t.Error("Close did not return the index's part of the budget")
	}
}

// readAheadFileSystem counts the reads whose range no Prefetch has named.
type readAheadFileSystem struct {
	vfs.FS
	isPrefetched  map[[2]int64]bool
	coldReadCount *int
}

type readAheadFile struct {
	vfs.File
	fileSystem readAheadFileSystem
}

func (s readAheadFileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name)
	return readAheadFile{file, s}, err
}

func (f readAheadFile) Prefetch(offset, length int64) error {
	f.fileSystem.isPrefetched[[2]int64{offset, length}] = true
	return nil
}

func (f readAheadFile) ReadAt(data []byte, offset int64) (int, error) {
	if !f.fileSystem.isPrefetched[[2]int64{offset, int64(len(data))}] {
		*f.fileSystem.coldReadCount++
	}
	return f.File.ReadAt(data, offset)
}

func TestPrefetchStartsTheReadsOfALookup(t *testing.T) {
	const lookupCount = 200
	f := newIndexFixture(t, 1<<6)
	fileSystem := readAheadFileSystem{f.fileSystem, map[[2]int64]bool{}, new(int)}
	f.directory.fileSystem = fileSystem
	for range 100 {
		f.fillBuffer()
		f.completeMerges()
	}
	*fileSystem.coldReadCount = 0
	f.readCount.Store(0)
	for range lookupCount {
		record := generateRecord(f.random, 0)
		key, _ := record.splitFields(new([RecordSize]byte))
		clear(fileSystem.isPrefetched)
		f.Prefetch(key)
		f.checkLookup(record, false)
	}
	if count := *fileSystem.coldReadCount; f.readCount.Load() < lookupCount || count > lookupCount/10 {
		t.Errorf("%d of the %d reads of %d lookups were not prefetched", count, f.readCount.Load(), lookupCount)
	}
}

func TestLongMergePausesForNewKeys(t *testing.T) {
	f := newIndexFixture(t, 4<<10)
	for range 300 {
		f.fillBuffer()
		f.completeMerges()
	}
	maxBufferCount, writeCount := 0, 0
	f.beforeWrite = func() {
		if writeCount++; writeCount%5 == 0 && len(f.records) < 200_000 {
			f.fillBuffer()
			maxBufferCount = max(maxBufferCount, len(f.view.Load().buffers))
		}
	}
	for len(f.records) < 200_000 {
		f.fillBuffer()
		f.completeMerges()
	}
	if maxBufferCount > 4 {
		t.Errorf("the index held %d buffers, expected at most 4", maxBufferCount)
	}
	var actual []Record
	restored, expected := New(f.fileSystem, "/", f.directory.Budget), f.records[:len(f.records)-testBufferCapacity]
	mustSucceed(t, restored.LoadRunList(f.runList))
	mustSucceed(t, mergeRecords(nil, restored.view.Load().runs, nil, false, func(record Record) bool {
		actual = append(actual, record)
		return true
	}))
	if slices.SortFunc(expected, compareKeys); !slices.Equal(actual, expected) {
		t.Errorf("the published runs have %d records, which differ from the expected %d", len(actual), len(expected))
	}
}

func TestLookupFindsKeysOfAnyDistribution(t *testing.T) {
	for name, adjustHigh := range map[string]func(*rand.Rand, uint64) uint64{
		"even":          func(_ *rand.Rand, high uint64) uint64 { return high },
		"both prefixes": func(random *rand.Rand, high uint64) uint64 { return high + random.Uint64N(10)/9<<56 },
		"dense start":   func(random *rand.Rand, high uint64) uint64 { return high&^valueMask | high&valueMask>>random.IntN(50) },
		"dense end":     func(random *rand.Rand, high uint64) uint64 { return high | valueMask&^(valueMask>>random.IntN(50)) },
		"equal words":   func(_ *rand.Rand, high uint64) uint64 { return high &^ (valueMask >> 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newIndexFixture(t, 0)
			for range 10_000 {
				record := generateRecord(f.random, f.random.Uint64()>>(22+f.random.IntN(42)))
				if record.high = adjustHigh(f.random, record.high); f.random.IntN(1000) == 0 {
					key, _ := record.splitFields(new([RecordSize]byte))
					record, _ = NewRecord(key, key[9:][:f.random.IntN(disk.MaxHashedValueSize+1)])
				}
				f.records = append(f.records, record)
			}
			f.AddRecords(f.records)
			f.fillBuffer()
			f.completeMerges()
			for _, record := range f.records[7000:] {
				f.checkLookup(record, true)
				record.middle++
				f.checkLookup(record, false)
			}
		})
	}
}

func TestPlainRunIsReadAndThenRewritten(t *testing.T) {
	f := newIndexFixture(t, 1<<20)
	for i := range uint64(40*plainRecordsPerPage + 7) {
		f.records = append(f.records, generateRecord(f.random, i))
	}
	slices.SortFunc(f.records, compareKeys)
	plain := &run{runMetadata: runMetadata{Number: 1, RecordCount: int64(len(f.records))}, directory: &f.directory}
	var data []byte
	for records := range slices.Chunk(f.records, plainRecordsPerPage) {
		page := make([]byte, 0, pageSize)
		for _, record := range records {
			page = record.Append(page)
		}
		data = binary.BigEndian.AppendUint32(append(data, page[:pagePayloadSize]...), plain.computePageChecksum(page, int64(len(data)/pageSize)))
	}
	runList, _ := json.Marshal([]map[string]int{{"Number": 1, "RecordCount": len(f.records)}})
	mustSucceed(t, storefs.WriteFile(f.fileSystem, plain.getPath(), data))
	mustSucceed(t, f.LoadRunList(runList))
	for _, isPlain := range []bool{true, false} {
		if f.view.Load().runs[0].isPlain() != isPlain {
			t.Fatalf("expected isPlain = %t", isPlain)
		}
		for i := 0; i < len(f.records); i += 5 {
			f.checkLookup(f.records[i], true)
		}
		f.completeMerges()
	}
}

func FuzzDecodePage(f *testing.F) {
	var page [pageSize]byte
	encodePage(&page, []Record{generateRecord(rand.New(rand.NewPCG(1, 1)), 300)})
	f.Add(page[:])
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var page [pageSize]byte
		copy(page[:], data)
		if count := len(decodePage(nil, &page, 0, math.MaxUint64)); count > maxRecordsPerPage {
			t.Errorf("the page has %d records", count)
		}
	})
}
