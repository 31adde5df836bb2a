package storage

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/disk"
)

// encodeEntryKey returns a key above all state keys. Index 0 holds the LogState.
func encodeEntryKey(g generation, index uint64) []byte {
	return (g | 1<<31).encodeKey(binary.BigEndian.AppendUint64(nil, index))
}

type request struct {
	log   *shardLog
	write disk.LogWrite
	done  func(error)
	state disk.LogState
	err   error
}

// shardLog implements disk.Log with one Pebble key for each entry.
type shardLog struct {
	store      *Store
	generation generation
	staged     disk.LogState
	mutex      sync.Mutex
	durable    disk.LogState
}

func (s *Store) loadLog(g generation) (*shardLog, error) {
	log := &shardLog{store: s, generation: g}
	encoded, err := s.readKey(encodeEntryKey(g, 0))
	if encoded != nil {
		err = json.Unmarshal(encoded, &log.durable)
	}
	log.staged = log.durable
	return log, err
}

func (l *shardLog) Load() (disk.LogState, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durable, nil
}

func (l *shardLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	state, _ := l.Load()
	if err := state.CheckRange(low, high); err != nil {
		return nil, err
	}
	iterator, err := l.store.logDatabase.NewIter(&pebble.IterOptions{
		LowerBound: encodeEntryKey(l.generation, low), UpperBound: encodeEntryKey(l.generation, high),
	})
	if err != nil {
		return nil, err
	}
	var entries []disk.Entry
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if maxBytes -= len(value) - 9; err != nil || maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, disk.Entry{
			Index: low + uint64(len(entries)), Term: binary.BigEndian.Uint64(value), Type: value[8], Data: bytes.Clone(value[9:]),
		})
	}
	return entries, classifyError(iterator.Close())
}

func (l *shardLog) Append(write disk.LogWrite, done func(error)) {
	l.store.requests <- request{log: l, write: write, done: done}
}

func (s *Store) commitGroups() {
	defer close(s.stopped)
	var group []request
	for first := range s.requests {
		group = append(group[:0], first)
		for range len(s.requests) {
			group = append(group, <-s.requests)
		}
		err := s.failure.set(s.commitGroup(group))
		for _, request := range group {
			if err == nil {
				request.log.mutex.Lock()
				request.log.durable = request.state
				request.log.mutex.Unlock()
			}
			request.done(errors.Join(err, request.err))
		}
	}
}

func (s *Store) commitGroup(group []request) error {
	writes := s.logDatabase.NewBatch()
	for i := range group {
		request := &group[i]
		request.err = request.log.staged.Apply(request.write)
		if request.state = request.log.staged; request.err != nil {
			continue
		}
		for _, entry := range request.write.Entries {
			key := encodeEntryKey(request.log.generation, entry.Index)
			operation := writes.SetDeferred(len(key), 9+len(entry.Data))
			copy(operation.Key, key)
			binary.BigEndian.PutUint64(operation.Value, entry.Term)
			operation.Value[8] = entry.Type
			copy(operation.Value[9:], entry.Data)
			_ = operation.Finish()
		}
		encoded, _ := json.Marshal(request.state)
		_ = writes.Set(encodeEntryKey(request.log.generation, 0), encoded, nil)
	}
	s.sequence++
	_ = writes.Set(sequenceKey, binary.AppendUvarint(nil, s.sequence), nil)
	if err := s.failure.run(func() error { return errors.Join(writes.Commit(pebble.Sync), writes.Close()) }); err != nil {
		return err
	}
	return s.anchor.setSequence(s.sequence)
}
