package replica

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// position identifies a log entry.
type position struct{ term, index uint64 }

// isBehind reports whether a log that ends at p is less up to date than one that ends at other.
func (p position) isBehind(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// logStore implements raft.Storage over a disk.Log, in bounded memory. It reflects a write from
// the moment that it is queued: the library reads no entry before that entry is durable.
type logStore struct {
	disk                           disk.Log
	hardState                      disk.HardState
	confState                      *raftpb.ConfState
	baseIndex, baseTerm, lastIndex uint64
	// cache holds the entries up to lastIndex.
	cache      []*raftpb.Entry
	cacheBytes int
	// termRuns is never empty. Each run starts at its index and ends before the next one. The runs cover
	// every entry that is not durable, because neither cache nor disk may hold it.
	termRuns []position
}

// openLog reads the log's state and its last entry, and nothing else.
func openLog(log disk.Log) (*logStore, metadata, error) {
	state, err := log.Load()
	if err != nil {
		return nil, metadata{}, err
	}
	stored := metadata{isNewCopy: true}
	if len(state.Metadata) != 0 || state.LastIndex != 0 {
		if stored, err = decodeMetadata(state.Metadata); err != nil {
			return nil, metadata{}, err
		}
	}
	s := &logStore{
		disk: log, hardState: state.HardState,
		baseIndex: state.BaseIndex, baseTerm: state.BaseTerm, lastIndex: state.LastIndex,
	}
	lastTerm, err := s.Term(s.lastIndex)
	s.termRuns = []position{{lastTerm, s.lastIndex}}
	return s, stored, err
}

func (s *logStore) getLastTerm() uint64 { return s.termRuns[len(s.termRuns)-1].term }

func (s *logStore) getLastPosition() position { return position{s.getLastTerm(), s.lastIndex} }

// getTerm returns the term of an index in [baseIndex, lastIndex]. Like the library, it reports a
// storage error by a panic, which Replica.recoverPanic handles.
func (s *logStore) getTerm(index uint64) uint64 {
	term, err := s.Term(index)
	if err != nil {
		panic(err)
	}
	return term
}

// contains reports whether the log holds the entry. Those before the base are committed, so they
// match every leader's.
func (s *logStore) contains(entry position) bool {
	return entry.index < s.baseIndex || entry.index <= s.lastIndex && s.getTerm(entry.index) == entry.term
}

// appendEntries replaces the entries from the first given one's index.
func (s *logStore) appendEntries(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= s.lastIndex {
		// The library may still hold slices of the old cache.
		s.cache, s.cacheBytes = nil, 0
		s.termRuns = slices.DeleteFunc(s.termRuns, func(run position) bool { return run.index >= first })
	}
	for _, entry := range entries {
		if len(s.termRuns) == 0 || entry.GetTerm() != s.getLastTerm() {
			s.termRuns = append(s.termRuns, position{entry.GetTerm(), entry.GetIndex()})
		}
		s.cacheBytes += getEntryCost(entry)
	}
	s.cache = append(s.cache, entries...)
	s.lastIndex = entries[len(entries)-1].GetIndex()
}

func getEntryCost(entry *raftpb.Entry) int { return len(entry.Data) + objectOverheadBytes }

func (s *logStore) trimCache(applied uint64) {
	for s.cacheBytes > maxCacheBytes || s.cacheBytes > appliedCacheBytes && s.cache[0].GetIndex() <= applied {
		s.cacheBytes -= getEntryCost(s.cache[0])
		s.cache = s.cache[1:]
	}
}

// trimTermRuns drops the runs beyond maxTermRuns that end at or before durableIndex.
func (s *logStore) trimTermRuns(durableIndex uint64) {
	for len(s.termRuns) > maxTermRuns && s.termRuns[1].index <= durableIndex+1 {
		s.termRuns = s.termRuns[1:]
	}
}

// InitialState implements raft.Storage.
func (s *logStore) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.confState, nil
}

// Entries implements raft.Storage.
func (s *logStore) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.baseIndex {
		return nil, raft.ErrCompacted
	}
	if cached := s.getCachedEntries(low, high, maxBytes); cached != nil {
		return cached, nil
	}
	stored, err := s.disk.Entries(low, high, int(maxBytes))
	if err != nil {
		return nil, fmt.Errorf("read entries [%d, %d): %w", low, high, err)
	}
	return convertEntries(stored, maxBytes), nil
}

func convertEntries(stored []disk.Entry, maxBytes uint64) []*raftpb.Entry {
	boxes := make([]entryBox, len(stored))
	entries := make([]*raftpb.Entry, len(stored))
	for i, entry := range stored {
		entries[i] = boxes[i].fill(entry.Index, entry.Term, entry.Type != uint8(raftpb.EntryNormal), entry.Data)
	}
	return limitEntries(entries, maxBytes)
}

func (s *logStore) getCacheStart() uint64 { return s.lastIndex + 1 - uint64(len(s.cache)) }

// getCachedEntries is like Entries, but returns nil if the entry at low is not cached.
func (s *logStore) getCachedEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	cacheStart := s.getCacheStart()
	if low < cacheStart {
		return nil
	}
	return limitEntries(s.cache[low-cacheStart:high-cacheStart], maxBytes)
}

// limitEntries returns the first entry and as many more as fit maxBytes.
func limitEntries(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	const headerBytes = 16
	var size uint64
	for i, entry := range entries {
		if size += uint64(len(entry.Data)) + headerBytes; size > maxBytes && i > 0 {
			return entries[:i:i]
		}
	}
	return slices.Clip(entries)
}

// Term implements raft.Storage.
func (s *logStore) Term(index uint64) (uint64, error) {
	switch {
	case index < s.baseIndex:
		return 0, raft.ErrCompacted
	case index > s.lastIndex:
		return 0, raft.ErrUnavailable
	case index == s.baseIndex:
		return s.baseTerm, nil
	}
	if next := sort.Search(len(s.termRuns), func(i int) bool { return s.termRuns[i].index > index }); next > 0 {
		return s.termRuns[next-1].term, nil
	}
	entries, err := s.Entries(index, index+1, 1)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (s *logStore) FirstIndex() (uint64, error) { return s.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (s *logStore) LastIndex() (uint64, error) { return s.lastIndex, nil }

// Snapshot implements raft.Storage. It never returns a snapshot, because the follower would have to trust state
// from a single peer. Package checkpoint transfers state instead.
func (s *logStore) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// GetPayload returns the data that the ledger applies for entry. It is nil for Raft's own entries.
func GetPayload(entry disk.Entry) []byte {
	if entry.Type != uint8(raftpb.EntryNormal) || len(entry.Data) == 0 {
		return nil
	}
	return entry.Data
}
