package keyindex

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (r filteredRun) measureFilter() int {
	if r.ribbon == nil {
		return len(r.filter)
	}
	size := cap(r.ribbon.blocks) * blockHeaderSize
	for _, plane := range r.ribbon.planes {
		size += 8 * len(plane)
	}
	return size
}

// installRecords makes f.records the only run, which has no filter yet.
func (f *indexFixture) installRecords() *run {
	slices.SortFunc(f.records, compareKeys)
	builder := f.NewBuilder()
	for _, record := range f.records {
		mustSucceed(f.t, builder.AddKey(record.splitFields(new([RecordSize]byte))))
	}
	var err error
	f.runList, err = builder.Finish()
	mustSucceed(f.t, err)
	return f.view.Load().runs[0].run
}

func (f *indexFixture) installRandomRecords(count int) *run {
	for range count {
		f.records = append(f.records, generateRecord(f.random, 1))
	}
	return f.installRecords()
}

func (f *indexFixture) reopenIndex() {
	f.Close()
	f.Index = New(f.fileSystem, "/", f.directory.Budget)
	mustSucceed(f.t, f.LoadRunList(f.runList))
	mustSucceed(f.t, f.RemoveOrphans())
}

func skipPause() error { return nil }

func TestRibbonFilterHasEveryKey(t *testing.T) {
	for seed := range uint64(24) {
		f := newIndexFixture(t, 0)
		f.random = rand.New(rand.NewPCG(seed, 2))
		// A mask of few bits makes many high words equal.
		highMask := []uint64{valueMask, valueMask, 0xff << 48, 0}[seed%4]
		for range 1 + f.random.IntN(1<<(seed%12+5)) {
			record := generateRecord(f.random, 1)
			record.high = record.high&(^uint64(valueMask)|highMask) + f.random.Uint64N(2)<<56
			f.records = append(f.records, record)
		}
		whole, err := f.installRecords().loadRibbonFilter(t.Context(), maxDepth, skipPause)
		mustSucceed(t, err)
		depth := 1 + f.random.IntN(maxDepth)
		partial, err := f.view.Load().runs[0].readFilterFile(depth)
		mustSucceed(t, err)
		for _, filter := range []*ribbonFilter{whole, partial, whole.reduceDepth(depth), partial.reduceDepth(1 + depth/2)} {
			if index := slices.IndexFunc(f.records, func(record Record) bool { return !filter.mayContain(record) }); index >= 0 {
				t.Fatalf("seed %d: a filter of depth %d excludes key %d of %d", seed, filter.depth, index, len(f.records))
			}
		}
	}
}

func TestRibbonFilterMatchesItsEstimates(t *testing.T) {
	const lookupCount = 40_000
	f := newIndexFixture(t, 0)
	r := f.installRandomRecords(10 * keysPerBlock)
	for _, depth := range []int{stepsPerPlane / 2, stepsPerPlane, 4*stepsPerPlane + 20} {
		filter, err := r.loadRibbonFilter(t.Context(), depth, skipPause)
		mustSucceed(t, err)
		passedCount := 0
		for range lookupCount {
			if filter.mayContain(generateRecord(f.random, 0)) {
				passedCount++
			}
		}
		if ratio := float64(passedCount) / lookupCount / estimateReads([]filterChoice{{depth: depth}}); ratio < 0.9 || ratio > 1.1 {
			t.Errorf("depth %d passes %.2f times the estimate", depth, ratio)
		}
		if size, expected := 8*len(filter.planes[0]), r.estimatePlaneSize(); int64(size) > expected {
			t.Errorf("a plane has %d bytes, expected at most %d", size, expected)
		}
	}
}

// 12 GiB for ten billion payments with two keys each is 5.15 bits for a key.
func TestPlansKeepTenBillionBasePaymentsBelowATenthOfARead(t *testing.T) {
	const shardCount, bufferCapacity, keyCount = 32, 1 << 15, 20e9 / 32
	x := New(nil, "", NewBudget(bufferCapacity*RecordSize, 12<<30, 32))
	var runs []filteredRun
	var writtenCount int64
	mergeFrom := func(start int, addedCount int64) {
		merged := &run{runMetadata: runMetadata{RecordCount: countRecords(runs[start:]) + addedCount, PageCount: 1}}
		if writtenCount += merged.RecordCount; merged.RecordCount <= x.computeFilterAllowance().bloomKeyCount {
			merged.FilterSize = (1 + merged.RecordCount/keysPerFilterBlock) * filterBlockSize
		}
		runs = append(runs[:start], filteredRun{run: merged})
	}
	for x.recordCount.Load() < keyCount {
		x.directory.recordCount.Store(shardCount * x.recordCount.Add(bufferCapacity))
		mergeFrom(len(runs), bufferCapacity)
		if start := planRunMerge(runs, 0, planFilters(runs, x.computeFilterAllowance())); start < len(runs) {
			mergeFrom(start, 0)
		}
		choices := planFilters(runs, x.computeFilterAllowance())
		choices[0].depth-- // needsChange tolerates that.
		if readCount := 2 * estimateReads(choices); readCount > 0.1 {
			t.Fatalf("a payment takes %.3f reads at %d keys in a shard", readCount, x.recordCount.Load())
		}
	}
	if writeCount := float64(writtenCount) / keyCount; writeCount > 16 {
		t.Errorf("a key was written %.1f times, expected at most 16", writeCount)
	}
}

func TestGrowingIndexKeepsItsKeysAndItsMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const bufferCount, lookupCount = 160, 20_000
	const filterSize = bufferCount * testBufferCapacity * 6 / 8
	f := newIndexFixture(t, filterSize)
	for i := range bufferCount {
		f.fillBuffer()
		f.completeMerges()
		mustSucceed(t, f.RemoveObsoleteAfter(skipPause))
		usedSize := 0
		for _, r := range f.view.Load().runs {
			usedSize += r.measureFilter()
		}
		if names, _ := f.fileSystem.List("/"); usedSize > filterSize+4*filterBlockSize || len(names) > 2*len(f.view.Load().runs) {
			t.Fatalf("after %d buffers, the filters take %d bytes of %d, and %d runs have the files %v", i+1, usedSize, filterSize, len(f.view.Load().runs), names)
		}
		for range 50 {
			f.checkLookup(f.records[f.random.IntN(len(f.records))], true)
		}
	}
	f.readCount.Store(0)
	for range lookupCount {
		f.checkLookup(generateRecord(f.random, 0), false)
	}
	if readCount := float64(f.readCount.Load()) / lookupCount; readCount > 0.05 {
		t.Errorf("an absent key takes %.3f reads, expected at most 0.05", readCount)
	}
}

func TestDamagedFilterFileIsWrittenAgain(t *testing.T) {
	f, other := newIndexFixture(t, 1<<20), newIndexFixture(t, 1<<20)
	other.random = rand.New(rand.NewPCG(7, 7))
	path := f.installRandomRecords(150).getFilterPath()
	other.installRandomRecords(150)
	f.completeMerges()
	other.completeMerges()
	intact, err := storefs.ReadFile(f.fileSystem, path)
	mustSucceed(t, err)
	foreign, err := storefs.ReadFile(other.fileSystem, path)
	mustSucceed(t, err)
	variants := [][]byte{foreign, make([]byte, len(intact)), append(slices.Clone(intact), 0)}
	for i := range intact {
		flipped := slices.Clone(intact)
		flipped[i] ^= 1 << (i % 8)
		variants = append(variants, flipped, intact[:i])
	}
	for i, variant := range variants {
		mustSucceed(t, storefs.WriteFile(f.fileSystem, path, slices.Clone(variant)))
		f.reopenIndex()
		f.completeMerges()
		filter := f.view.Load().runs[0].ribbon
		if actual, _ := storefs.ReadFile(f.fileSystem, path); !bytes.Equal(actual, intact) || slices.ContainsFunc(f.records, func(r Record) bool { return !filter.mayContain(r) }) {
			t.Fatalf("variant %d of the filter file was used or kept", i)
		}
	}
}

// Two operators' runs of one shard can have the same number, size and fences, and differ in a few keys.
func TestFilterFileOfASimilarRunIsWrittenAgain(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		f, other := newIndexFixture(t, 1<<20), newIndexFixture(t, 1<<20)
		path := f.installRandomRecords(150).getFilterPath()
		other.records = slices.Clone(f.records)
		other.records[75].high++
		if other.installRecords(); isReleased {
			for _, fixture := range []*indexFixture{f, other} {
				fixture.runList = bytes.ReplaceAll(fixture.runList, []byte("PagesChecksum"), []byte("UnknownField"))
				fixture.reopenIndex()
			}
		}
		other.completeMerges()
		foreign, err := storefs.ReadFile(other.fileSystem, path)
		mustSucceed(t, errors.Join(err, storefs.WriteFile(f.fileSystem, path, foreign)))
		f.reopenIndex()
		f.completeMerges()
		f.checkLookup(f.records[75], true)
	}
}

func TestFilterChecksumCoversTheFencesOfAPlainRun(t *testing.T) {
	metadata := runMetadata{Number: 1, RecordCount: 150}
	first, second := &run{runMetadata: metadata, fences: []uint64{1}}, &run{runMetadata: metadata, fences: []uint64{2}}
	if bytes.Equal(first.finishFilterChecksum(0), second.finishFilterChecksum(0)) {
		t.Error("two plain runs with different fences accept the same filter file")
	}
}

func TestUnreadableRunGetsNoFilter(t *testing.T) {
	f := newIndexFixture(t, 1<<20)
	r := f.installRandomRecords(3 * keysPerBlock)
	data, err := storefs.ReadFile(f.fileSystem, r.getPath())
	mustSucceed(t, err)
	data[(r.PageCount-1)*pageSize]++
	mustSucceed(t, storefs.WriteFile(f.fileSystem, r.getPath(), data))
	if _, err := r.loadRibbonFilter(t.Context(), maxDepth, skipPause); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("loadRibbonFilter returned %v, expected %v", err, disk.ErrCorrupt)
	}
	if _, err := r.readFilterFile(maxDepth); err == nil {
		t.Error("a valid filter file remains")
	}
}

func TestFilterFileWaitsForFreeSpace(t *testing.T) {
	f, isFull := newIndexFixture(t, 1<<20), true
	f.directory.fileSystem = errorfs.Wrap(f.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && operation.Kind == errorfs.OpFileWrite && filepath.Ext(operation.Path) == filterSuffix {
			return syscall.ENOSPC
		}
		return nil
	}))
	f.installRandomRecords(1000)
	for _, isFull = range []bool{true, false} {
		mustSucceed(t, f.ResumeMerges())
		f.completeMerges()
		if f.checkLookup(f.records[0], true); (f.view.Load().runs[0].ribbon == nil) != isFull {
			t.Errorf("expected a filter only with free space, and isFull = %t", isFull)
		}
	}
}

// Released runs have a Bloom filter that no longer fits, or none.
func TestStoredRunGetsItsFilterWithoutARewrite(t *testing.T) {
	f := newIndexFixture(t, 1<<20)
	for range 9 {
		f.fillBuffer()
	}
	f.completeMerges()
	f.directory.filterSize = 8 * testBufferCapacity
	before := f.runList
	mustSucceed(t, storefs.WriteFile(f.fileSystem, "/77"+filterSuffix, nil))
	f.reopenIndex()
	f.completeMerges()
	if names, _ := f.fileSystem.List("/"); !bytes.Equal(f.runList, before) || len(names) != 2 || f.view.Load().runs[0].ribbon == nil {
		t.Errorf("the runs %s became %s, with the files %v", before, f.runList, names)
	}
	for _, record := range f.records[:8*testBufferCapacity] {
		f.checkLookup(record, true)
	}
}

func FuzzDecodeFilter(f *testing.F) {
	fixture := newIndexFixture(f, 1<<20)
	r := fixture.installRandomRecords(100)
	fixture.completeMerges()
	intact, err := storefs.ReadFile(fixture.fileSystem, r.getFilterPath())
	mustSucceed(f, err)
	f.Add(intact[:len(intact)-4], uint16(40))
	f.Fuzz(func(t *testing.T, data []byte, depth uint16) {
		data = slices.Concat(data, r.finishFilterChecksum(storefs.ComputeChecksum(data)))
		if filter, err := r.decodeFilter(bytes.NewReader(data), int64(len(data)), 1+int(depth)%maxDepth); err == nil {
			for _, record := range fixture.records {
				filter.reduceDepth(1 + filter.depth/2).mayContain(record)
			}
		} else if !errors.Is(err, errInvalidFilter) {
			t.Errorf("decodeFilter returned %v", err)
		}
	})
}

func BenchmarkSolveBlock(b *testing.B) {
	var solver ribbonSolver
	hashes, random, seedCount := make([]uint64, keysPerBlock), rand.New(rand.NewPCG(1, 1)), uint32(0)
	for b.Loop() {
		for i := range hashes {
			hashes[i] = random.Uint64()
		}
		seed, _ := solver.solveBlock(hashes)
		seedCount += seed + 1
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/keysPerBlock, "ns/key")
	b.ReportMetric(float64(seedCount)/float64(b.N), "seeds/block")
}
