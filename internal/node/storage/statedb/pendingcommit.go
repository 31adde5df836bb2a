package statedb

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

// A pendingCommit is a batch that a goroutine is inserting into the database. That takes tens of milliseconds under
// load, which no payment must spend. Get reads the batch, and other reads wait for it, so the commit is visible at once.
type pendingCommit struct {
	keys keyindex.Filter
	done chan struct{}
	err  error // set before done is closed

	// mutex guards batch, which is nil once the insertion has ended.
	mutex sync.RWMutex
	batch *batch
}

func newPendingCommit(b *batch) *pendingCommit {
	// A false positive makes a read search the batch, so this filter has twice the usual size.
	pending := &pendingCommit{keys: keyindex.NewFilter(2 * (len(b.operations) + len(b.hashedRecords))), done: make(chan struct{}), batch: b}
	for i := range b.operations {
		pending.keys.Add(b.operations[i].keyHash)
	}
	for _, record := range b.hashedRecords {
		pending.keys.Add(record.GetHash())
	}
	return pending
}

// get returns the value that the batch gives key. If isWritten is false, the database has the current one.
func (p *pendingCommit) get(key []byte) (value []byte, found, isWritten bool, err error) {
	hash := hashKey(key)
	if !p.keys.MayContain(hash) {
		return nil, false, false, nil
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	b := p.batch
	if b == nil {
		return nil, false, false, p.err
	}
	if disk.IsHashedKey(key) {
		value, found = keyindex.FindValue(b.hashedRecords, key)
		return value, found, found, nil
	}
	for index, operation := range slices.Backward(b.operations) {
		if operation.keyHash == hash && bytes.Equal(b.getKey(index), key) {
			return bytes.Clone(b.getValue(&operation)), !operation.isDeletion, true, nil
		}
	}
	return nil, false, false, nil
}

// finish ends all reads of the batch.
func (p *pendingCommit) finish(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.batch, p.err = nil, err
}
