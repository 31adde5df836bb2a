package policy

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

const (
	// maxLinearSearchLength is the size up to which an addressSet has no index.
	maxLinearSearchLength = 64
	// linearSearchesPerIndex searches cost about as much as building the index. So a set that is evicted after one payment never gets one.
	linearSearchesPerIndex = 8
	// indexSlotsPerAddress keeps the index below a quarter of the size of the addresses.
	indexSlotsPerAddress = 2
)

// addressSet searches a policy's addresses in place, so that loading or editing a policy is only a copy.
type addressSet struct {
	addresses   []api.Address
	searchCount int
	// slots is a hash table with linear probing. A slot holds an index of addresses plus one, or zero.
	slots []uint32
}

// MeasurePayees returns the bytes that the wallet's own payees take in memory, with their index.
func (w *Wallet) MeasurePayees() int {
	return len(w.Payees) * int(unsafe.Sizeof(api.Address{})+indexSlotsPerAddress*unsafe.Sizeof(w.payees.slots[0]))
}

func (s *addressSet) contains(address api.Address) bool {
	if s.slots == nil {
		if len(s.addresses) <= maxLinearSearchLength {
			return s.searchLinearly(&address)
		}
		if s.searchCount++; s.searchCount <= linearSearchesPerIndex {
			return s.searchLinearly(&address)
		}
		s.slots = make([]uint32, indexSlotsPerAddress*len(s.addresses))
		for i := range s.addresses {
			*s.findSlot(&s.addresses[i]) = uint32(i + 1)
		}
	}
	return *s.findSlot(&address) != 0
}

func (s *addressSet) searchLinearly(address *api.Address) bool {
	prefix := binary.LittleEndian.Uint64(address.Bytes[:])
	for i := range s.addresses {
		if member := &s.addresses[i]; binary.LittleEndian.Uint64(member.Bytes[:]) == prefix && *member == *address {
			return true
		}
	}
	return false
}

// findSlot returns the slot of address, or the empty one that it would take.
func (s *addressSet) findSlot(address *api.Address) *uint32 {
	index, _ := bits.Mul64(uint64(hashtable.HashKey(address.Bytes))<<1, uint64(len(s.slots))) // The highest bit of a Hash is constant.
	for s.slots[index] != 0 && s.addresses[s.slots[index]-1] != *address {
		if index++; index == uint64(len(s.slots)) {
			index = 0
		}
	}
	return &s.slots[index]
}
