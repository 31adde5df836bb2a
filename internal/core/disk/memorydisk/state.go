package memorydisk

import (
	"bytes"

	"github.com/google/btree"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// maxUnflushedBatches is the most batches that a crash can lose.
const maxUnflushedBatches = 256

// An operation sets key to value, or deletes key if value is nil.
type operation struct{ key, value []byte }

type tree = btree.BTreeG[operation]

func newTree() *tree {
	return btree.NewG(16, func(a, b operation) bool { return bytes.Compare(a.key, b.key) < 0 })
}

func applyOperations(target *tree, operations []operation) {
	for _, operation := range operations {
		if operation.value == nil {
			target.Delete(operation)
		} else {
			target.ReplaceOrInsert(operation)
		}
	}
}

// flushBatches makes the oldest batchCount unflushed batches durable. The caller holds the mutex.
func (d *Disk) flushBatches(batchCount int) {
	for _, operations := range d.unflushed[:batchCount] {
		applyOperations(d.durable, operations)
	}
	d.unflushed = d.unflushed[batchCount:]
}

type state struct{ *Disk }

func (s state) Get(key []byte) ([]byte, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return snapshot{s.current, s.damagedKeys}.Get(key)
}

// Scan reads from a snapshot, so that visit may use the state.
func (s state) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return s.NewSnapshot().Scan(lower, upper, descending, visit)
}

func (state) Prefetch([]byte) {}

func (s state) NewBatch() disk.Batch { return &batch{disk: s.Disk} }

func (s state) NewSnapshot() disk.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return snapshot{s.current.Clone(), s.damagedKeys}
}

type snapshot struct {
	tree        *tree
	damagedKeys *damagedKeys
}

func (s snapshot) Get(key []byte) ([]byte, bool, error) {
	if err := s.damagedKeys.checkKey(key); err != nil {
		return nil, false, err
	}
	item, found := s.tree.Get(operation{key: key})
	return bytes.Clone(item.value), found, nil
}

func (s snapshot) Scan(lower, upper []byte, descending bool, visitIntact func(key, value []byte) bool) (err error) {
	visit := func(key, value []byte) bool {
		err = s.damagedKeys.checkKey(key)
		return err == nil && visitIntact(key, value)
	}
	isBelowUpper := func(item operation) bool { return upper == nil || bytes.Compare(item.key, upper) < 0 }
	visitDescending := func(item operation) bool {
		return !isBelowUpper(item) || bytes.Compare(item.key, lower) >= 0 && visit(item.key, item.value)
	}
	switch {
	case !descending:
		s.tree.AscendGreaterOrEqual(operation{key: lower}, func(item operation) bool {
			return isBelowUpper(item) && visit(item.key, item.value)
		})
	case upper == nil:
		s.tree.Descend(visitDescending)
	default:
		s.tree.DescendLessOrEqual(operation{key: upper}, visitDescending)
	}
	return err
}

func (snapshot) Close() error { return nil }

type batch struct {
	disk          *Disk
	operations    []operation
	deletedRanges [][2]operation
}

func (b *batch) Set(key, value []byte) {
	b.operations = append(b.operations, operation{bytes.Clone(key), append([]byte{}, value...)})
}

func (b *batch) SetShared(key, value []byte) { b.Set(key, value) }

func (b *batch) Delete(key []byte) {
	b.operations = append(b.operations, operation{key: bytes.Clone(key)})
}

func (b *batch) DeleteRange(lower, upper []byte) {
	b.deletedRanges = append(b.deletedRanges, [2]operation{{key: bytes.Clone(lower)}, {key: bytes.Clone(upper)}})
}

func (b *batch) Commit() error {
	d := b.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure != nil {
		return d.failure
	}
	for _, bounds := range b.deletedRanges {
		d.current.AscendRange(bounds[0], bounds[1], func(item operation) bool {
			b.Delete(item.key)
			return true
		})
	}
	applyOperations(d.current, b.operations)
	d.unflushed = append(d.unflushed, b.operations)
	d.flushBatches(max(0, len(d.unflushed)-maxUnflushedBatches))
	return nil
}
