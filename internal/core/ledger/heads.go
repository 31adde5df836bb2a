package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// From entry version 2 on, the state holds the hash after every entry, so that a peer's head of any age
// can be compared with this log. The old ones are in history segments.
const (
	// storedHashSize is the prefix of a hash that is kept. A collision of two takes 2^96 steps.
	storedHashSize = 24
	// hashesPerBlock is the number of consecutive indexes under one key. An index before version 2 has zeros.
	hashesPerBlock = 128
)

// headHistory holds the newest blocks of hashes, with which nearly all heads are compared.
type headHistory struct {
	// current is the block of the head's index, and previous the one before it. Either is empty if it is not loaded.
	current, previous []byte
	// older is the block of olderIndex, which LoadHash has read, or is empty.
	older      []byte
	olderIndex uint64
}

func makeHashBlockKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.PrefixHashBlock}, index/hashesPerBlock)
}

// findStoredHash returns the hash for index in its block, or nil.
func findStoredHash(block []byte, index uint64) []byte {
	end := int(index%hashesPerBlock+1) * storedHashSize
	if end > len(block) || [storedHashSize]byte(block[end-storedHashSize:]) == [storedHashSize]byte{} {
		return nil
	}
	return block[end-storedHashSize : end]
}

func (l *Ledger) loadHeadHistory() {
	if l.hasRule(rule.HeadHistory) {
		l.history.current, _ = l.store.GetFlushed(makeHashBlockKey(l.meta.Head.Index))
	}
}

// recordHead adds the head of the entry that has just been applied.
func (l *Ledger) recordHead() {
	if !l.hasRule(rule.HeadHistory) {
		return
	}
	h, offset := &l.history, int(l.meta.Head.Index%hashesPerBlock)*storedHashSize
	if offset < len(h.current) {
		l.store.SetShared(makeHashBlockKey(l.meta.Head.Index-1), h.current)
		h.previous, h.current = h.current, make([]byte, 0, hashesPerBlock*storedHashSize)
	}
	h.current = append(append(h.current, make([]byte, offset-len(h.current))...), l.meta.Head.Hash[:storedHashSize]...)
}

func (l *Ledger) flushHeadHistory() {
	if len(l.history.current) > 0 {
		l.store.Set(makeHashBlockKey(l.meta.Head.Index), l.history.current)
	}
}

// GetComparableHead returns the head's index and hash, or zeros before the first entry of version 2.
func (l *Ledger) GetComparableHead() (index uint64, hash [32]byte) {
	if !l.hasRule(rule.HeadHistory) || l.store.Err != nil {
		return 0, hash
	}
	return l.meta.Head.Index, l.meta.Head.Hash
}

// findHashBlock returns false unless the block of index is in memory.
func (l *Ledger) findHashBlock(index uint64) (block []byte, found bool) {
	switch h, age := &l.history, l.meta.Head.Index/hashesPerBlock-index/hashesPerBlock; {
	case age == 0:
		return h.current, true
	case age == 1 && len(h.previous) > 0:
		return h.previous, true
	default:
		return h.older, len(h.older) > 0 && h.olderIndex/hashesPerBlock == index/hashesPerBlock
	}
}

// LoadHash reports whether the next GetStoredHash or HasHead of index needs no history segment. Otherwise it starts the
// load, and those would stop the ledger.
func (l *Ledger) LoadHash(index uint64) bool {
	if _, found := l.findHashBlock(index); found || index/hashesPerBlock >= l.flushedIndex/hashesPerBlock {
		return true
	}
	block, _, err := l.store.Reader.Get(makeHashBlockKey(index))
	l.history.older, l.history.olderIndex = block, index
	return !errors.Is(err, disk.ErrNotLoaded)
}

// GetStoredHash returns a prefix of the hash after the entry at index, which must not be modified. It
// returns nil for an index beyond the head or before the first entry of version 2.
func (l *Ledger) GetStoredHash(index uint64) []byte {
	block, found := l.findHashBlock(index)
	if !found {
		block, _ = l.store.Get(makeHashBlockKey(index))
	}
	return findStoredHash(block, index)
}

// HasHead reports whether GetComparableHead returned index and hash after some entry of this log. It
// must not be called from the Observer.
func (l *Ledger) HasHead(index uint64, hash [32]byte) bool {
	if headIndex, headHash := l.GetComparableHead(); index == headIndex {
		return hash == headHash
	}
	return bytes.Equal(l.GetStoredHash(index), hash[:storedHashSize])
}

// GetError returns the disk error that has stopped the ledger, or nil. A failed read makes HasHead false.
func (l *Ledger) GetError() error { return l.store.Err }
