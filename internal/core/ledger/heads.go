package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// From entry version 2 on, the state holds the hash after every entry, so that a peer's head of any age
// can be compared with this log. The hashes are never deleted, and a checkpoint carries them.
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

// GetStoredHash returns a prefix of the hash after the entry at index, which must not be modified. It
// returns nil for an index beyond the head or before the first entry of version 2.
func (l *Ledger) GetStoredHash(index uint64) []byte {
	block, recordedIndex := l.history.current, l.meta.Head.Index
	if l.isApplying {
		recordedIndex--
	}
	if age := recordedIndex/hashesPerBlock - index/hashesPerBlock; age == 1 && len(l.history.previous) > 0 {
		block = l.history.previous
	} else if age != 0 {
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
