package statedb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

// These follow a generation's pin key in the keys of its keyindex.Index.
const (
	journalSuffix = 'j' // and a serial number: hashed records
	runListSuffix = 'r' // the list of runs
)

func (g generation) encodeJournalKey(serial uint64) []byte {
	return binary.BigEndian.AppendUint64(append(encodePinKey(g), journalSuffix), serial)
}

// loadIndex reads the journal, which holds about one buffer, and the list of runs.
func (s *State) loadIndex() error {
	prefix := encodePinKey(s.generation)
	var loadErr error
	scanErr := s.scanEncoded(s.database, append(prefix, 0), encodePinKey(s.generation+1), false, func(key, value []byte) bool {
		switch key[len(prefix)] {
		case journalSuffix:
			s.index.LoadJournal(binary.BigEndian.Uint64(key[len(prefix)+1:]), value)
		case runListSuffix:
			loadErr = s.index.LoadRunList(value)
		}
		return loadErr == nil
	})
	return cmp.Or(scanErr, loadErr)
}

// storeRunList atomically stores runList and deletes the stored keys in [start, end), which its runs replace.
func (s *State) storeRunList(runList, start, end []byte) error {
	return s.writeBatch(func(batch *pebble.Batch) error {
		return errors.Join(batch.Set(append(encodePinKey(s.generation), runListSuffix), runList, nil), batch.DeleteRange(start, end, nil))
	})
}

// commitIndex makes builder's keys the state's only hashed ones.
func (s *State) commitIndex(builder *keyindex.Builder) error {
	runList, err := builder.Finish()
	if runList == nil {
		return err
	}
	return s.storeRunList(runList, s.generation.encodeKey(keyindex.StartKey), s.generation.encodeKey(keyindex.EndKey))
}

// startMerger starts a merge of hashed keys, if one is due. After damage, the keys stay in the journal and in memory.
func (s *State) startMerger() {
	if !s.index.BeginMerge() || !s.guard.enter() {
		return
	}
	go func() {
		defer s.guard.leave()
		if s.recordReadError(s.index.Merge(s.lifetime, func(runList []byte, firstSerial, endSerial uint64) error {
			return s.storeRunList(runList, s.generation.encodeJournalKey(firstSerial), s.generation.encodeJournalKey(endSerial))
		})) == nil {
			s.startMerger()
		}
	}()
}

// ResumeMerges starts the merges that have waited for free space. It returns disk.ErrNoSpace if one still does.
func (s *State) ResumeMerges() error {
	if !s.IsReadable() {
		return nil
	}
	defer s.startMerger()
	return s.index.ResumeMerges()
}

// WaitForMerges bounds the hashed keys in memory for a caller that commits faster than they are merged.
func (s *State) WaitForMerges() error {
	const maxBufferCount, pollInterval = 32, 2 * time.Millisecond
	for ; s.index.CountBuffers() > maxBufferCount; time.Sleep(pollInterval) {
		if s.lifetime.Err() != nil {
			return disk.ErrClosed
		}
		if err := cmp.Or(s.failure.Get(), s.GetDamage()); err != nil {
			return err
		}
	}
	return nil
}
