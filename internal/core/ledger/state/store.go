// Package state loads, caches and describes the objects of a ledger, and checks roles. keys.go has the stored layout.
package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

// ErrMissingKey reports a state that lacks a key which another one refers to.
var ErrMissingKey = errors.New("key is missing")

// Environment describes the cluster and the shard. Manifest and Manifests change at a logformat.SwitchEpoch.
type Environment struct {
	// Manifest is the one in force. It is the newest of Manifests, which Store.LoadManifests sets.
	Manifest  *cluster.Manifest
	Manifests *cluster.ManifestChain
	ClusterID cluster.ID
	Shard     cluster.Shard
	Chains    map[api.Chain]chain.Chain
	// DeniedPayees and DeniedRevision are current only in a Ledger's store, and in a Lister's.
	DeniedPayees   *denylist.Index
	DeniedRevision api.Hash
}

// AppendShardLabel starts a statement or a hash input that is specific to domain and to this shard.
func (e *Environment) AppendShardLabel(data []byte, domain string) []byte {
	return binary.BigEndian.AppendUint16(append(append(data, domain...), e.ClusterID[:]...), uint16(e.Shard))
}

// A Store loads and caches objects. A Ledger's store also buffers writes until Flush; a Lister's
// reads a snapshot.
//
// The first error is kept in err, and failed reads look like missing keys. Callers may therefore
// ignore errors while they compute, but must check err before a result leaves the package.
type Store struct {
	Environment
	Reader disk.Reader
	Err    error
	// isErrorFinal keeps ClearPendingRead from clearing Err.
	isErrorFinal bool

	// generation buffers the writes. It is nil in a store that only reads, as are Loader and caches.
	generation *Generation
	WriteCost  int
	KeyBuffer  []byte
	// eventChunks holds the unflushed events, which bypass writes to avoid its allocations.
	eventChunks [][]byte

	Loader *Loader
	*caches
}

// NewStore returns a store with empty caches.
func NewStore(reader disk.Reader, environment Environment, budget *CacheBudget) Store {
	shared := newCaches(budget)
	s := Store{
		Environment: environment, Reader: reader, generation: &Generation{writes: make(map[string][]byte)},
		KeyBuffer: make([]byte, 0, 2*api.MaxIDLength), Loader: &Loader{reader: reader, caches: shared}, caches: shared,
	}
	s.Loader.generation.Store(s.generation)
	s.shareEnvironment()
	return s
}

// shareEnvironment must follow each change of s.Environment.
func (s *Store) shareEnvironment() { s.Loader.environment.Store(new(s.Environment)) }

// Fail sets s.Err, unless an earlier error exists.
func (s *Store) Fail(err error) {
	if s.Err == nil {
		s.Err = fmt.Errorf("ledger: shard %d: %w", s.Shard, err)
	}
}

// ClearPendingRead ends a read that has changed nothing, so that a disk.ErrNotLoaded does not stop the ledger.
func (s *Store) ClearPendingRead() {
	if !s.isErrorFinal && errors.Is(s.Err, disk.ErrNotLoaded) {
		s.Err = nil
	}
}

// KeepPendingRead ends a change, which any error has left incomplete.
func (s *Store) KeepPendingRead() { s.isErrorFinal = s.Err != nil }

// Get returns a value that must not be modified.
func (s *Store) Get(key []byte) ([]byte, bool) {
	if s.generation == nil {
		return s.GetFlushed(key)
	}
	if value, isBuffered := s.generation.writes[string(key)]; isBuffered {
		return value, value != nil
	}
	if p := s.values.findPreload(string(key)); p != nil {
		return p.value.data, p.value.isFound
	}
	return s.GetFlushed(key)
}

// GetFlushed is get for a key that is never in writes.
func (s *Store) GetFlushed(key []byte) ([]byte, bool) {
	value, found, err := s.Reader.Get(key)
	if err != nil {
		s.Fail(fmt.Errorf("read key %x: %w", key, err))
		return nil, false
	}
	return value, found
}

// DecodeValue calls read, which must consume all of value, and reports whether it succeeded.
func (s *Store) DecodeValue(key, value []byte, read func(*codec.Decoder)) bool {
	d := codec.NewDecoder(value)
	read(&d)
	if err := d.Finish(); err != nil {
		s.Fail(fmt.Errorf("decode key %x: %w", key, err))
		return false
	}
	return true
}

// Decode passes the value of key to read, and reports whether it exists and is well formed.
func (s *Store) Decode(key []byte, read func(*codec.Decoder)) bool {
	value, found := s.Get(key)
	return found && s.DecodeValue(key, value, read)
}

// DecodeRequired is like decode for a key that must exist.
func (s *Store) DecodeRequired(key []byte, read func(*codec.Decoder)) bool {
	if !s.Decode(key, read) {
		s.Fail(fmt.Errorf("read key %x: %w", key, ErrMissingKey))
		return false
	}
	return true
}

// Scan visits the flushed keys that have prefix and lie at or beyond start, in the direction of the
// scan. start holds the bytes after prefix; nil means the first or the last key.
func (s *Store) Scan(prefix, start []byte, descending bool, visit func(key, value []byte) bool) {
	lower, upper := bytes.Clone(prefix), bytes.Clone(prefix)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	if descending && start != nil {
		upper = bytes.Join([][]byte{prefix, start, {0}}, nil)
	} else {
		lower = append(lower, start...)
	}
	if err := s.Reader.Scan(lower, upper, descending, visit); err != nil {
		s.Fail(fmt.Errorf("scan prefix %x: %w", lower, err))
	}
}

// Set buffers a write. It copies key and value.
func (s *Store) Set(key, value []byte) { s.SetShared(key, append([]byte{}, value...)) }

// SetShared is set without a copy of value, which must be neither nil nor modified afterwards.
func (s *Store) SetShared(key, value []byte) {
	s.generation.writes[string(key)] = value
	s.WriteCost += 1 + len(value)>>10
}

// Delete buffers the deletion of key.
func (s *Store) Delete(key []byte) {
	s.generation.writes[string(key)] = nil
	s.WriteCost++
}

// AddFinalKey buffers a write of the request key or the payload key of a final payment.
func (s *Store) AddFinalKey(key IndexKey, sequence uint64) {
	s.generation.finalKeys.Insert(key.Hash(), finalKey{key, sequence})
	s.WriteCost++
}

// CommitWrites adds the buffered writes to batch, commits it, and starts the next generation. The keys are distinct, so
// their order is immaterial.
func (s *Store) CommitWrites(batch disk.Batch) error {
	flushed, sequence := s.generation, make([]byte, 0, binary.MaxVarintLen64)
	for final := range flushed.finalKeys.All() {
		batch.Set(s.CopyIndexKey(final.key), binary.AppendUvarint(sequence, final.sequence))
	}
	for text, value := range flushed.writes {
		if key := append(s.KeyBuffer[:0], text...); value == nil {
			batch.Delete(key)
		} else {
			batch.SetShared(key, value)
		}
		flushed.writes[text] = nil
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	s.releaseEventChunks()
	flushed.next = &Generation{number: flushed.number + 1, writes: make(map[string][]byte)}
	flushed.next.finalKeys.Grow(flushed.finalKeys.Len())
	s.generation, s.WriteCost = flushed.next, 0
	s.Loader.generation.Store(s.generation)
	s.Businesses.expirePreloads(s.generation)
	s.Wallets.expirePreloads(s.generation)
	s.KeyBatches.expirePreloads(s.generation)
	s.values.expirePreloads(s.generation)
	return nil
}

// LoadNumber returns the varint under key, or zero if there is none.
func (s *Store) LoadNumber(key []byte) (number uint64) {
	s.Decode(key, func(d *codec.Decoder) { number = d.ReadUvarint() })
	return number
}

// LoadMetadata returns the flushed metadata, which is zero in an empty state.
func (s *Store) LoadMetadata() (m record.Metadata) {
	s.Decode(s.MakeKey(PrefixMetadata), m.Read)
	return m
}

// TrimCaches evicts this store's share of the budget's excess.
func (s *Store) TrimCaches() {
	s.Businesses.Trim()
	s.Wallets.Trim()
	s.packedWallets.Trim()
	s.KeyBatches.Trim()
}

// ReleaseCaches returns the caches' cost to the budget. The store must not be used afterwards.
func (s *Store) ReleaseCaches() {
	s.Businesses.release()
	s.Wallets.release()
	s.packedWallets.release()
	s.KeyBatches.release()
}

// CheckRead returns the error of a read. A disk error wins, because it makes objects look missing.
func (s *Store) CheckRead(problem *api.Problem) error {
	if s.Err != nil || problem == nil {
		return s.Err
	}
	return problem
}
