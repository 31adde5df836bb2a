package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

// The bounds of the batches that are kept for reuse. A sync.Pool would drop them at each collection.
const (
	maxIdleBatches   = 16
	maxIdleBatchSize = 4 << 20
)

// A batch collects writes and hands them to Pebble in key order. Pebble resumes each search of its
// skip list from the previous insertion, so sorted keys take far fewer cache misses.
type batch struct {
	state *State
	data  []byte // the keys and values of the operations
	// sharedValues holds the values of SetShared, outside operations so that those have no pointers.
	sharedValues  [][]byte
	operations    []batchOperation
	order         []sortKey
	hashedRecords []keyindex.Record
	deletedRanges []pebble.KeyRange
	writes        *pebble.Batch
	encoded       []byte // the memory of the previous writes
	// err is set by an operation that breaks a restriction on hashed keys or sequence keys.
	err error
}

type batchOperation struct {
	keyHash                           uint64
	keyOffset, valueOffset, endOffset int
	// sharedNumber is one more than the index of the value in sharedValues, or zero.
	sharedNumber int32
	isDeletion   bool
}

// A sortKey holds the first 16 bytes of an operation's key, padded with zeros. They decide nearly all
// comparisons, so sorting reads neither the operations nor the keys.
type sortKey struct {
	high, low      uint64
	operationIndex int
}

// A batchPool is a stack, so that the next batch is the one most likely to be in a CPU cache.
type batchPool struct {
	mutex sync.Mutex
	idle  []*batch
}

// NewBatch implements disk.State.
func (s *State) NewBatch() disk.Batch {
	pool := &s.engine.batchPool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.idle) == 0 {
		return &batch{state: s}
	}
	b := pool.idle[len(pool.idle)-1]
	pool.idle, b.state = pool.idle[:len(pool.idle)-1], s
	return b
}

func (p *batchPool) recycle(b *batch) {
	clear(b.sharedValues)
	b.sharedValues, b.hashedRecords = b.sharedValues[:0], b.hashedRecords[:0]
	b.deletedRanges = nil
	b.state, b.data, b.operations, b.order = nil, b.data[:0], b.operations[:0], b.order[:0]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < maxIdleBatches && cap(b.data) <= maxIdleBatchSize && cap(b.encoded) <= 2*maxIdleBatchSize {
		p.idle = append(p.idle, b)
	}
}

func (b *batch) Set(key, value []byte) {
	if !disk.IsHashedKey(key) {
		b.addOperation(key, value, false)
	} else if record, err := keyindex.NewRecord(key, value); err != nil {
		b.err = err
	} else {
		b.hashedRecords = append(b.hashedRecords, record)
	}
}

func (b *batch) SetShared(key, value []byte) {
	if disk.IsHashedKey(key) {
		b.Set(key, value)
		return
	}
	b.addOperation(key, nil, false)
	b.sharedValues = append(b.sharedValues, value)
	b.operations[len(b.operations)-1].sharedNumber = int32(len(b.sharedValues))
}

func (b *batch) Delete(key []byte) {
	b.addOperation(key, nil, true)
}

var keySeed = maphash.MakeSeed()

// hashKey returns the hash of key in the filter of a pendingCommit.
func hashKey(key []byte) uint64 {
	if disk.IsHashedKey(key) && len(key) == disk.HashedKeySize {
		return keyindex.DecodeKey(key).GetHash()
	}
	return maphash.Bytes(keySeed, key)
}

func (b *batch) addOperation(key, value []byte, isDeletion bool) {
	if disk.IsHashedKey(key) || disk.IsSequenceKey(key) && (isDeletion || len(key) != disk.SequenceKeySize) {
		b.err = fmt.Errorf("key %x is deleted or has a length that its prefix does not allow", key)
	}
	var prefix [16]byte
	copy(prefix[:], key)
	offset, hash := len(b.data), hashKey(key)
	b.order = append(b.order, sortKey{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), len(b.operations)})
	b.data = append(append(b.data, key...), value...)
	b.operations = append(b.operations, batchOperation{hash, offset, offset + len(key), len(b.data), 0, isDeletion})
}

func (b *batch) getKey(operationIndex int) []byte {
	operation := &b.operations[operationIndex]
	return b.data[operation.keyOffset:operation.valueOffset]
}

func (b *batch) getValue(operation *batchOperation) []byte {
	if operation.sharedNumber > 0 {
		return b.sharedValues[operation.sharedNumber-1]
	}
	return b.data[operation.valueOffset:operation.endOffset]
}

// awaitCommit waits for the pending commit, if there is one. After a failed commit, it always returns
// that error, because the database lacks writes that callers rely on.
func (s *State) awaitCommit() error {
	pending := s.pending.Load()
	if pending == nil {
		return nil
	}
	<-pending.done
	return pending.err
}

func (b *batch) Commit() error {
	s := b.state
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := cmp.Or(b.err, s.awaitCommit(), s.failure.Get()); err != nil {
		return err
	}
	if err := s.beginOperation(); err != nil {
		return err
	}
	pending := newPendingCommit(b)
	s.pending.Store(pending)
	go func() {
		defer s.guard.leave()
		if pending.finish(b.insert()); pending.err == nil {
			s.engine.batchPool.recycle(b)
			s.pending.Store(nil)
		}
		close(pending.done)
	}()
	return nil
}

func (b *batch) insert() error {
	s := b.state
	b.writes = s.database.NewBatch()
	// A pebble.Batch belongs to one database, so only its memory is reused. It starts with a header of zeros.
	_ = b.writes.SetRepr(append(b.encoded[:0], make([]byte, batchrepr.HeaderLen)...)) // It fails only for other content.
	b.encodeJournal()
	b.encodeWrites()
	b.encodeDeletedRanges()
	if err := s.write(func() error { return b.writes.Commit(pebble.NoSync) }); err != nil {
		return err
	}
	if len(b.hashedRecords) > 0 {
		s.index.AddRecords(b.hashedRecords)
		s.startMerger()
	}
	b.encoded, b.writes = b.writes.Repr(), nil // If Pebble has kept a large batch's memory, Repr returns a new slice.
	s.engine.committedSize.Add(uint64(len(b.data)))
	return nil
}

// encodeJournal adds the hashed records to writes, as one value.
func (b *batch) encodeJournal() {
	if len(b.hashedRecords) == 0 {
		return
	}
	key := b.state.generation.encodeJournalKey(b.state.index.GetNextSerial())
	write := b.writes.SetDeferred(len(key), len(b.hashedRecords)*keyindex.RecordSize)
	copy(write.Key, key)
	value := write.Value[:0]
	for _, record := range b.hashedRecords {
		value = record.Append(value)
	}
	_ = write.Finish() // it fails only for an indexed batch
}

// encodeWrites fills writes with the last operation on each key, in key order.
func (b *batch) encodeWrites() {
	order := b.order
	slices.SortFunc(order, func(x, y sortKey) int {
		if x.high != y.high {
			return cmp.Compare(x.high, y.high)
		}
		if x.low != y.low {
			return cmp.Compare(x.low, y.low)
		}
		return cmp.Or(bytes.Compare(b.getKey(x.operationIndex), b.getKey(y.operationIndex)), y.operationIndex-x.operationIndex)
	})
	order = slices.CompactFunc(order, func(x, y sortKey) bool {
		return x.high == y.high && x.low == y.low && bytes.Equal(b.getKey(x.operationIndex), b.getKey(y.operationIndex))
	})
	for rank := 0; rank < len(order); rank++ {
		if b.encodePage(order[rank:]) {
			rank += keysPerPage - 1
			continue
		}
		index := order[rank].operationIndex
		operation := &b.operations[index]
		key, value := b.getKey(index), b.getValue(operation)
		var write *pebble.DeferredBatchOp
		if operation.isDeletion {
			write = b.writes.DeleteDeferred(generationSize + len(key))
		} else {
			write = b.writes.SetDeferred(generationSize+len(key), len(value))
			copy(write.Value, value)
		}
		b.state.generation.putKey(write.Key, key)
		_ = write.Finish() // it fails only for an indexed batch
	}
}
