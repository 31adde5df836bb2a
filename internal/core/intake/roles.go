package intake

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/cuvane/cuvane/api"
)

// RoleCache remembers about half a million keys whose calls the ledger has accepted. Anyone can name a business, so a call
// counts against that business only once its key is here. The cache never authorizes anything. It is safe for concurrent use.
type RoleCache struct {
	// Seed must be secret and random, so that no caller can choose IDs whose hashes collide.
	Seed  uint64
	slots [1 << 19]atomic.Uint32
}

// Caller holds hashes of a call's business, of its wallet, and of both with its key.
type Caller struct{ Business, Wallet, Role uint64 }

// HashCaller identifies key as a caller of business and of wallet, which may be empty.
func (r *RoleCache) HashCaller(key api.Key, business, wallet string) (caller Caller) {
	text := append(binary.BigEndian.AppendUint64(make([]byte, 0, 320), r.Seed), business...)
	caller.Business = xxhash.Sum64(text)
	text = append(append(text, '/'), wallet...)
	caller.Wallet, caller.Role = xxhash.Sum64(text), xxhash.Sum64(append(text, key[:]...))
	return caller
}

func (r *RoleCache) locate(caller Caller) (slot *atomic.Uint32, fingerprint uint32) {
	return &r.slots[caller.Role%uint64(len(r.slots))], uint32(caller.Role>>32) | 1
}

// Contains reports whether the caller's latest call was accepted.
func (r *RoleCache) Contains(caller Caller) bool {
	slot, fingerprint := r.locate(caller)
	return slot.Load() == fingerprint
}

// isDenied reports whether the caller's latest call was denied. Such a slot has the fingerprint without its lowest bit.
func (r *RoleCache) isDenied(caller Caller) bool {
	slot, fingerprint := r.locate(caller)
	return slot.Load() == fingerprint&^1
}

// Update records the ledger's answer to an authentic call. A denial evicts no other caller that was accepted.
func (r *RoleCache) Update(caller Caller, isAccepted bool) {
	slot, fingerprint := r.locate(caller)
	switch stored := slot.Load(); {
	case isAccepted && stored != fingerprint:
		slot.Store(fingerprint)
	case !isAccepted && (stored == fingerprint || stored&1 == 0):
		slot.Store(fingerprint &^ 1)
	}
}
