package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/disk"
)

// maxPooledBatchSize keeps a rare large batch from staying in the pool.
const maxPooledBatchSize = 1 << 20

// A batch collects writes and hands them to Pebble in key order. Pebble resumes each search of its
// skip list from the previous insertion, so sorted keys take far fewer cache misses.
type batch struct {
	state      *shardState
	data       []byte // the keys and values of the operations
	operations []batchOperation
}

type batchOperation struct {
	// keyPrefix is the first 8 bytes of the key, which decide most comparisons.
	keyPrefix                         uint64
	keyOffset, valueOffset, endOffset int
	isDeletion                        bool
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (s *shardState) NewBatch() disk.Batch {
	b := batchPool.Get().(*batch)
	b.state, b.data, b.operations = s, b.data[:0], b.operations[:0]
	return b
}

func (b *batch) Set(key, value []byte) { b.addOperation(key, value, false) }

func (b *batch) Delete(key []byte) { b.addOperation(key, nil, true) }

func (b *batch) addOperation(key, value []byte, isDeletion bool) {
	var prefix [8]byte
	copy(prefix[:], key)
	offset := len(b.data)
	b.data = append(append(b.data, key...), value...)
	b.operations = append(b.operations, batchOperation{binary.BigEndian.Uint64(prefix[:]), offset, offset + len(key), len(b.data), isDeletion})
}

func (b *batch) getKey(operation *batchOperation) []byte {
	return b.data[operation.keyOffset:operation.valueOffset]
}

func (b *batch) Commit() error {
	s := b.state
	if !s.gate.enter() {
		return ErrClosed
	}
	defer s.gate.leave()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	writes := b.encodeWrites()
	if b.state = nil; cap(b.data) <= maxPooledBatchSize {
		batchPool.Put(b)
	}
	return s.store.write(func() error {
		defer writes.Close()
		return writes.Commit(pebble.NoSync)
	})
}

// encodeWrites returns the last operation on each key, in key order, and adds the keys to the filters.
func (b *batch) encodeWrites() *pebble.Batch {
	order := make([]int32, len(b.operations))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		x, y := &b.operations[i], &b.operations[j]
		if x.keyPrefix != y.keyPrefix {
			return cmp.Compare(x.keyPrefix, y.keyPrefix)
		}
		return cmp.Or(bytes.Compare(b.getKey(x), b.getKey(y)), cmp.Compare(i, j))
	})
	writes := b.state.store.database.NewBatch()
	for rank, i := range order {
		operation := &b.operations[i]
		key, value := b.getKey(operation), b.data[operation.valueOffset:operation.endOffset]
		if rank+1 < len(order) && bytes.Equal(key, b.getKey(&b.operations[order[rank+1]])) {
			continue
		}
		var write *pebble.DeferredBatchOp
		if operation.isDeletion {
			write = writes.DeleteDeferred(generationSize + len(key))
		} else {
			write = writes.SetDeferred(generationSize+len(key), len(value))
			copy(write.Value, value)
			b.state.addToFilters(key)
		}
		b.state.generation.putKey(write.Key, key)
		_ = write.Finish() // it fails only for an indexed batch
	}
	return writes
}
