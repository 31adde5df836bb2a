package statedb

import (
	"cmp"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// NewDurableReader returns a reader of what a crash would leave of s. It lacks the hashed keys.
func (s *State) NewDurableReader() disk.Reader {
	return durableReader{s, flushedTables{s.database}}
}

type durableReader struct {
	state  *State
	tables flushedTables
}

func (r durableReader) Get(key []byte) ([]byte, bool, error) {
	return r.state.getFromDatabase(r.tables, key)
}

func (r durableReader) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return r.state.scanDatabase(r.tables, lower, upper, descending, visit)
}

// flushedTables is a pebble.Reader that ignores the memtables.
type flushedTables struct{ *pebble.DB }

func (t flushedTables) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return t.DB.NewIter(&pebble.IterOptions{LowerBound: options.LowerBound, UpperBound: options.UpperBound, OnlyReadGuaranteedDurable: true})
}

func (t flushedTables) Get(key []byte) ([]byte, io.Closer, error) {
	iterator, err := t.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: append(slices.Clip(key), 0)})
	if err != nil {
		return nil, nil, err
	}
	if !iterator.First() {
		return nil, nil, cmp.Or(iterator.Close(), pebble.ErrNotFound)
	}
	value, _ := iterator.ValueAndErr() // Close returns that error.
	return value, iterator, nil
}
