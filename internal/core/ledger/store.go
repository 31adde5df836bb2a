package ledger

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
	"github.com/cuvane/cuvane/internal/core/logformat"
)

var errMissingKey = errors.New("key is missing")

// environment is the immutable part of a Config.
type environment struct {
	manifest  *cluster.Manifest
	clusterID cluster.ID
	shard     cluster.Shard
	chains    map[api.Chain]chain.Chain
}

// appendShardLabel starts a statement or a hash input that is specific to domain and to this shard.
func (e *environment) appendShardLabel(data []byte, domain string) []byte {
	return binary.BigEndian.AppendUint16(append(append(data, domain...), e.clusterID[:]...), uint16(e.shard))
}

// A store loads and caches objects. A Ledger's store also buffers writes until Flush; a Lister's
// reads a snapshot.
//
// The first error is kept in err, and failed reads look like missing keys. Callers may therefore
// ignore errors while they compute, but must check err before a result leaves the package.
type store struct {
	environment
	reader disk.Reader
	err    error

	writes    map[string][]byte // a nil value deletes the key
	writeCost int
	keyBuffer []byte
	// eventArena holds the unflushed events, which bypass writes to avoid its allocations.
	eventArena []byte

	businesses cache[string, *business]
	wallets    cache[walletKey, *wallet]
	keyBatches cache[logformat.KeyBatchID, cachedKeyBatch]
}

func newStore(reader disk.Reader, environment environment, budget *CacheBudget) store {
	return store{
		environment: environment,
		reader:      reader,
		writes:      make(map[string][]byte),
		keyBuffer:   make([]byte, 0, 2*api.MaxIDLength),
		businesses:  cache[string, *business]{budget: budget},
		wallets:     cache[walletKey, *wallet]{budget: budget},
		keyBatches:  cache[logformat.KeyBatchID, cachedKeyBatch]{budget: budget},
	}
}

func (s *store) fail(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("ledger: shard %d: %w", s.shard, err)
	}
}

// get returns a value that must not be modified.
func (s *store) get(key []byte) ([]byte, bool) {
	if value, isBuffered := s.writes[string(key)]; isBuffered {
		return value, value != nil
	}
	return s.getFlushed(key)
}

// getFlushed is get for a key that is never in writes.
func (s *store) getFlushed(key []byte) ([]byte, bool) {
	value, found, err := s.reader.Get(key)
	if err != nil {
		s.fail(fmt.Errorf("read key %x: %w", key, err))
		return nil, false
	}
	return value, found
}

// decodeValue calls read, which must consume all of value, and reports whether it succeeded.
func (s *store) decodeValue(key, value []byte, read func(*codec.Decoder)) bool {
	d := codec.NewDecoder(value)
	read(&d)
	if err := d.Finish(); err != nil {
		s.fail(fmt.Errorf("decode key %x: %w", key, err))
		return false
	}
	return true
}

// decode passes the value of key to read, and reports whether it exists and is well formed.
func (s *store) decode(key []byte, read func(*codec.Decoder)) bool {
	value, found := s.get(key)
	return found && s.decodeValue(key, value, read)
}

// decodeRequired is like decode for a key that must exist.
func (s *store) decodeRequired(key []byte, read func(*codec.Decoder)) bool {
	if !s.decode(key, read) {
		s.fail(fmt.Errorf("read key %x: %w", key, errMissingKey))
		return false
	}
	return true
}

// scan visits the flushed keys that have prefix and lie at or beyond start, in the direction of the
// scan. start holds the bytes after prefix; nil means the first or the last key.
func (s *store) scan(prefix, start []byte, descending bool, visit func(key, value []byte) bool) {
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
	if err := s.reader.Scan(lower, upper, descending, visit); err != nil {
		s.fail(fmt.Errorf("scan prefix %x: %w", lower, err))
	}
}

// set buffers a write. It copies key and value.
func (s *store) set(key, value []byte) { s.setShared(key, append([]byte{}, value...)) }

// setShared is set without a copy of value, which must be neither nil nor modified afterwards.
func (s *store) setShared(key, value []byte) {
	s.writes[string(key)] = value
	s.writeCost += 1 + len(value)>>10
}

func (s *store) delete(key []byte) {
	s.writes[string(key)] = nil
	s.writeCost++
}

// drainWrites moves the buffered writes to batch. The keys are distinct, so their order is immaterial.
func (s *store) drainWrites(batch disk.Batch) {
	for text, value := range s.writes {
		if key := append(s.keyBuffer[:0], text...); value == nil {
			batch.Delete(key)
		} else {
			batch.SetShared(key, value)
		}
	}
	clear(s.writes)
	s.writeCost = 0
}

// loadNumber returns the varint under key, or zero if there is none.
func (s *store) loadNumber(key []byte) (number uint64) {
	s.decode(key, func(d *codec.Decoder) { number = d.ReadUvarint() })
	return number
}

// loadMetadata returns the flushed metadata, which is zero in an empty state.
func (s *store) loadMetadata() (m metadata) {
	s.decode(s.makeKey(prefixMetadata), m.read)
	return m
}

// trimCaches evicts this store's share of the budget's excess.
func (s *store) trimCaches() {
	s.businesses.trim()
	s.wallets.trim()
	s.keyBatches.trim()
}

// releaseCaches returns the caches' cost to the budget. The store must not be used afterwards.
func (s *store) releaseCaches() {
	s.wallets.budget.cost.Add(-int64(s.businesses.cost + s.wallets.cost + s.keyBatches.cost))
}
