package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// A checkpoint's stream starts with one record for each log entry in (BaseIndex, Index]. The new replica does not
// apply them. It keeps them for an operator that lags: with two others down, that one can obtain no checkpoint.
const (
	// entryKeySize is a zero byte, which precedes every key of the ledger, and the index.
	entryKeySize = 1 + 8
	// entryHeaderSize is the term and the type, which precede the data in a record's value.
	entryHeaderSize = 8 + 1
	// entryReadSize bounds one read from the log.
	entryReadSize = 256 << 10
	// maxEntriesSize bounds the keys and values of those records, and so the time and the disk space that they add
	// to a rebuild. Signers must agree on it.
	maxEntriesSize = 1 << 20
)

// errUnreadableLog leaves a checkpoint without entries possible.
var errUnreadableLog = errors.New("cannot read the log")

func makeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 1, entryKeySize), index)
}

// decodeEntry returns false unless the record is that of the entry at index. The entry aliases value.
func decodeEntry(index uint64, key, value []byte) (disk.Entry, bool) {
	if !bytes.Equal(key, makeEntryKey(index)) || len(value) < entryHeaderSize {
		return disk.Entry{}, false
	}
	return disk.Entry{Index: index, Term: binary.BigEndian.Uint64(value), Type: value[entryHeaderSize-1], Data: value[entryHeaderSize:]}, true
}

// content is the entries in (baseIndex, lastIndex] of a log, followed by the state after them without its hashed keys.
type content struct {
	log                  disk.Log
	baseIndex, lastIndex uint64
	state                *history.LiveState
}

// scanRecords visits the records from the key lower until visit returns false. It returns errUnreadableLog if an
// entry is archived or damaged.
func (c *content) scanRecords(lower []byte, visit func(key, value []byte) bool) error {
	var start [entryKeySize]byte
	copy(start[:], lower)
	var value []byte
	for next := max(c.baseIndex+1, binary.BigEndian.Uint64(start[1:])); start[0] == 0 && next <= c.lastIndex; {
		entries, err := c.log.TryEntries(next, c.lastIndex+1, entryReadSize)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnreadableLog, err)
		}
		for _, entry := range entries {
			value = append(append(binary.BigEndian.AppendUint64(value[:0], entry.Term), entry.Type), entry.Data...)
			if !visit(makeEntryKey(entry.Index), value) {
				return nil
			}
		}
		next += uint64(len(entries))
	}
	hasHashedKey := false
	if err := c.state.ScanFrom(lower, func(key, value []byte) bool {
		hasHashedKey = disk.IsHashedKey(key)
		return !hasHashedKey && visit(key, value)
	}); err != nil || !hasHashedKey {
		return err
	}
	return c.state.ScanFrom([]byte{disk.LastHashedPrefix + 1}, visit)
}

// checkEntries returns an error unless the entries are readable and within maxEntriesSize.
func (c *content) checkEntries() error {
	for next, size := c.baseIndex+1, 0; next <= c.lastIndex; {
		entries, err := c.log.TryEntries(next, c.lastIndex+1, entryReadSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			size += entryKeySize + entryHeaderSize + len(entry.Data)
		}
		if size > maxEntriesSize {
			return fmt.Errorf("the entries after index %d exceed %d bytes", c.baseIndex, maxEntriesSize)
		}
		next += uint64(len(entries))
	}
	return nil
}

// readBaseTerm returns the term at offer.BaseIndex, or disk.ErrOutOfRange if log starts later.
func readBaseTerm(log disk.Log, offer *peerproto.CheckpointOffer) (uint64, error) {
	if stored, err := log.Load(); err != nil || stored.BaseIndex == offer.BaseIndex {
		return stored.BaseTerm, err
	}
	entries, err := log.TryEntries(offer.BaseIndex, offer.BaseIndex+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].Term, nil
}
