// Package denylist is the immutable set of addresses that the platform denies as payees.
//
// Every shard holds the same set. It is split into pages that are interned for the whole process, so a node
// has one copy in memory, and a change copies, hashes and stores only the pages that it touches.
package denylist

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"unique"

	"github.com/cuvane/cuvane/api"
)

// PageCount is the number of pages. The first byte of an address selects its page.
const PageCount = 256

const (
	entrySize = len(api.Address{}.Bytes) + 1
	// filterSize lets a full list answer 95% of the look-ups of other addresses from one byte.
	filterSize    = 1024
	entriesOffset = sha256.Size + filterSize
)

// An entry is the bytes of an address, and then its chain.
type entry [entrySize]byte

func newEntry(address api.Address) (e entry) {
	e[copy(e[:], address.Bytes[:])] = byte(address.Chain)
	return e
}

// getFilterBit uses bytes that are random even in a vanity address.
func getFilterBit(e []byte) (offset int, mask byte) {
	bitIndex := (int(e[9])<<8 | int(e[10])) % (8 * filterSize)
	return sha256.Size + bitIndex/8, 1 << (bitIndex % 8)
}

// A page holds the SHA-256 of its entries, a filter, and the sorted entries.
type page = unique.Handle[string]

// newPage takes the entries from entriesOffset on, and overwrites the bytes before them.
func newPage(buffer []byte) page {
	header, entries := buffer[:entriesOffset], buffer[entriesOffset:]
	clear(header)
	*(*[sha256.Size]byte)(header) = sha256.Sum256(entries)
	for e := range slices.Chunk(entries, entrySize) {
		offset, mask := getFilterBit(e)
		header[offset] |= mask
	}
	return unique.Make(string(buffer))
}

// List is a set of addresses. It is safe for concurrent use.
type List struct {
	pages [PageCount]page
	count int
}

// Load returns the list whose pages readPage gives, in the form of GetPage.
func Load(readPage func(index int) []byte) (*List, error) {
	list := new(List)
	for index := range list.pages {
		entries := readPage(index)
		var previous []byte
		for e := range slices.Chunk(entries, entrySize) {
			if len(e) != entrySize || int(e[0]) != index || bytes.Compare(previous, e) >= 0 {
				return nil, fmt.Errorf("entry %x of page %d of the denied payees is truncated or out of order", e, index)
			}
			previous = e
		}
		list.pages[index] = newPage(append(make([]byte, entriesOffset), entries...))
		list.count += len(entries) / entrySize
	}
	return list, nil
}

// New returns the set of addresses.
func New(addresses []api.Address) *List {
	empty := List{pages: [PageCount]page(slices.Repeat([]page{newPage(make([]byte, entriesOffset))}, PageCount))}
	return empty.Apply(addresses, nil)
}

// Len returns the number of addresses.
func (l *List) Len() int { return l.count }

// GetPage returns the stored form of a page.
func (l *List) GetPage(index int) string { return l.pages[index].Value()[entriesOffset:] }

// Contains reports whether the list has address.
func (l *List) Contains(address api.Address) bool {
	e := newEntry(address)
	data := l.pages[e[0]].Value()
	if offset, mask := getFilterBit(e[:]); data[offset]&mask == 0 {
		return false
	}
	_, isFound := findEntry(data[entriesOffset:], &e)
	return isFound
}

// findEntry returns the offset at which e is or belongs.
func findEntry(entries string, e *entry) (offset int, isFound bool) {
	index := sort.Search(len(entries)/entrySize, func(index int) bool { return entries[index*entrySize:][:entrySize] >= string(e[:]) })
	offset = index * entrySize
	return offset, offset < len(entries) && entries[offset:][:entrySize] == string(e[:])
}

// Apply returns l without removed, and with added.
func (l *List) Apply(added, removed []api.Address) *List {
	type edit struct {
		entry   entry
		isAdded bool
	}
	var editsByPage [PageCount][]edit
	for index, address := range slices.Concat(added, removed) {
		editsByPage[address.Bytes[0]] = append(editsByPage[address.Bytes[0]], edit{newEntry(address), index < len(added)})
	}
	next := *l
	merged := make([]byte, entriesOffset)
	for index, edits := range editsByPage {
		if len(edits) == 0 {
			continue
		}
		slices.SortStableFunc(edits, func(a, b edit) int { return bytes.Compare(a.entry[:], b.entry[:]) })
		remaining := l.GetPage(index)
		next.count, merged = next.count-len(remaining)/entrySize, merged[:entriesOffset]
		for _, e := range slices.CompactFunc(edits, func(a, b edit) bool { return a.entry == b.entry }) {
			offset, isFound := findEntry(remaining, &e.entry)
			if merged, remaining = append(merged, remaining[:offset]...), remaining[offset:]; isFound {
				remaining = remaining[entrySize:]
			}
			if e.isAdded {
				merged = append(merged, e.entry[:]...)
			}
		}
		merged = append(merged, remaining...)
		next.pages[index], next.count = newPage(merged), next.count+len(merged[entriesOffset:])/entrySize
	}
	return &next
}

// ComputeHash returns the SHA-256 of the pages' hashes.
func (l *List) ComputeHash() api.Hash {
	hashes := make([]byte, 0, PageCount*sha256.Size)
	for _, p := range l.pages {
		hashes = append(hashes, p.Value()[:sha256.Size]...)
	}
	return sha256.Sum256(hashes)
}

// Subtract returns the addresses of l that other lacks, in the order of their bytes.
func (l *List) Subtract(other *List) (addresses []api.Address) {
	for index, p := range l.pages {
		if p == other.pages[index] {
			continue
		}
		for entries := l.GetPage(index); entries != ""; entries = entries[entrySize:] {
			address := api.Address{Chain: api.Chain(entries[entrySize-1])}
			if copy(address.Bytes[:], entries); !other.Contains(address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// ListAddresses returns all addresses, in the order of their bytes.
func (l *List) ListAddresses() []api.Address { return l.Subtract(New(nil)) }
