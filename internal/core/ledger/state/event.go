package state

import (
	"bytes"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// MaxArenaEventSize is the size above which an event has its own memory, which is never reused.
const MaxArenaEventSize = 16 << 10

// eventChunkPool lets a shard reuse the memory that another has flushed.
var eventChunkPool bufferpool.SlicePool[byte]

// CopyToArena returns a copy of event that is valid until the next CommitWrites, which reuses the memory.
func (s *Store) CopyToArena(event []byte) []byte {
	const chunkSize = 4 * MaxArenaEventSize
	if len(event) > MaxArenaEventSize {
		return bytes.Clone(event)
	}
	if count := len(s.eventChunks); count == 0 || len(s.eventChunks[count-1])+len(event) > chunkSize {
		s.eventChunks = append(s.eventChunks, eventChunkPool.Acquire(chunkSize)[:0])
	}
	chunk := &s.eventChunks[len(s.eventChunks)-1]
	*chunk = append(*chunk, event...)
	return (*chunk)[len(*chunk)-len(event):]
}

func (s *Store) releaseEventChunks() {
	for _, chunk := range s.eventChunks {
		eventChunkPool.Release(chunk)
	}
	s.eventChunks = nil
}

// GetFlushedEventCount returns the number of b's events that the disk has.
func (b *Business) GetFlushedEventCount() uint64 {
	return b.EventCount - uint64(len(b.UnflushedEvents))
}

// LoadEvent returns an event that must exist and its stored size. It returns nil only after an error.
func (s *Store) LoadEvent(b *Business, sequence uint64) (event *record.Event, size int) {
	event = new(record.Event)
	read := func(d *codec.Decoder) {
		size = d.Len()
		event.Read(d)
	}
	key := s.MakeSerialKey(PrefixEvent, b.Number, sequence)
	if flushedCount := b.GetFlushedEventCount(); sequence > flushedCount && sequence <= b.EventCount {
		s.DecodeValue(key, bytes.Clone(b.UnflushedEvents[sequence-flushedCount-1]), read)
	} else {
		s.DecodeRequired(key, read)
	}
	if s.Err != nil {
		return nil, 0
	}
	return event, size
}

// DescribeChange is record.Change.Describe, and keeps its error in s.Err.
func (s *Store) DescribeChange(c *record.Change, logTime int64) *api.Change {
	change, err := c.Describe(logTime)
	if err != nil {
		s.Fail(err)
	}
	return change
}

// FindLastUnverifiedEvent returns the sequence of the last event of b whose signature Apply may not have verified.
func (s *Store) FindLastUnverifiedEvent(b *Business, version logformat.EntryVersion) uint64 {
	if !version.Has(rule.VerifiedRecords) {
		return b.EventCount
	}
	return b.LastUnverifiedEvent
}
