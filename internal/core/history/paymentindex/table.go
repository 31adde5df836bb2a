package paymentindex

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"unsafe"

	"github.com/cuvane/cuvane/internal/core/codec"
)

// ErrDamaged reports a stored table that differs from what a Writer wrote.
var ErrDamaged = errors.New("the index is damaged")

const (
	// These bound the memory that a table with forged checksums can cost.
	maxBlockSize = 16 << 20
	maxHeight    = 16
	// A cursor reads at once about readAheadPerEntry bytes for each entry that it needs, up to maxReadAhead.
	readAheadPerEntry, maxReadAhead = 256, 1 << 20
)

// A ReadFunc returns exactly length bytes of an object.
type ReadFunc func(name string, offset, length int) ([]byte, error)

// A Table is the verified header of a stored table. It is immutable.
type Table struct {
	name              string
	partCount, height uint64
	root              Entries
}

// OpenTable reads the header of the main object name.
func OpenTable(name string, read ReadFunc) (*Table, error) {
	header, err := read(name, 0, headerSize)
	if err != nil {
		return nil, err
	}
	if string(header[:len(formatLine)]) != formatLine || hashHeader(name, header) != [sha256.Size]byte(header[len(formatLine):]) {
		return nil, fmt.Errorf("%w: the header of %s does not match its hash", ErrDamaged, name)
	}
	d := codec.NewDecoder(header[hashedOffset:])
	t := &Table{name: name, partCount: d.ReadUvarint(), height: d.ReadUvarint()}
	if t.root, err = decodeBlock(d.ReadAliasedBytes()); err != nil || d.Err() != nil || t.height > maxHeight {
		return nil, fmt.Errorf("%w: the header of %s is malformed", ErrDamaged, name)
	}
	return t, nil
}

// GetMemorySize is an estimate.
func (t *Table) GetMemorySize() int { return 2*headerSize + cap(t.root)*int(unsafe.Sizeof(Entry{})) }

// decodeBlock returns entries that alias block.
func decodeBlock(block []byte) (entries Entries, err error) {
	d, text := codec.NewDecoder(block), Term(block)
	for d.Len() > 0 && d.Err() == nil {
		size := len(d.ReadAliasedBytes())
		end := len(block) - d.Len()
		entries = append(entries, Entry{text[end-size : end], d.ReadAliasedBytes()})
	}
	return entries, d.Err()
}

// decodeReference returns a reference whose checksum matches no block if value is malformed.
func decodeReference(value []byte) (r blockReference) {
	d := codec.NewDecoder(value)
	r.part, r.offset, r.storedSize, r.size = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	if d.ReadFixed(r.checksum[:]); d.Finish() != nil || max(r.offset, r.storedSize, r.size) > maxBlockSize {
		return blockReference{storedSize: 1}
	}
	return r
}

// Select returns the entries in selected.
func (t *Table) Select(selected Range, read ReadFunc) (entries Entries, err error) {
	for c := t.newCursor(selected, read); len(entries) < selected.MaxCount; {
		leaf, err := c.readLeaf()
		if len(leaf) == 0 {
			return entries, err
		}
		entries = append(entries, leaf...)
	}
	return entries[:selected.MaxCount], nil
}

// Verify reads every block.
func (t *Table) Verify(read ReadFunc) error {
	for c := t.newCursor(allTerms, read); ; {
		if leaf, err := c.readLeaf(); len(leaf) == 0 {
			return err
		}
	}
}

// allTerms ends above the last dimension of the last business.
var allTerms = Range{Upper: "\xff\xff\xff\xff\xff", MaxCount: math.MaxInt32}

// A cursor reads the leaves of a range in ascending order.
type cursor struct {
	*Table
	selected Range
	read     ReadFunc
	// path holds the unvisited entries of a block at each depth.
	path []Entries
	// window holds the bytes of the latest read, which started at windowStart.
	window      []byte
	windowStart blockReference
}

func (t *Table) newCursor(selected Range, read ReadFunc) *cursor {
	c := &cursor{Table: t, selected: selected, read: read}
	c.pushBlock(t.root)
	return c
}

func (c *cursor) isAtLeaf() bool { return uint64(len(c.path)) > c.height }

func (c *cursor) pushBlock(block Entries) {
	start, isFound := block.findTerm(c.selected.Lower)
	end, _ := block.findTerm(c.selected.Upper)
	if c.path = append(c.path, nil); !c.isAtLeaf() && !isFound {
		start = max(start-1, 0)
	}
	c.path[len(c.path)-1] = block[min(start, end):end]
}

// readLeaf returns the selected entries of the next leaf that has any. It returns none at the end, and with an error.
func (c *cursor) readLeaf() (Entries, error) {
	for len(c.path) > 0 {
		depth := len(c.path) - 1
		if entries, isLeaf := c.path[depth], c.isAtLeaf(); len(entries) == 0 || isLeaf {
			if c.path = c.path[:depth]; len(entries) > 0 {
				return entries, nil
			}
			continue
		}
		block, err := c.readBlock(c.path[depth])
		if err != nil {
			return nil, err
		}
		c.path[depth] = c.path[depth][1:]
		c.pushBlock(block)
	}
	return nil, nil
}

// readBlock returns the block of the first of references.
func (c *cursor) readBlock(references Entries) (Entries, error) {
	r, start := decodeReference(references[0].value), c.windowStart
	if r.part != start.part || r.offset < start.offset || r.offset+r.storedSize > start.offset+uint64(len(c.window)) {
		if err := c.fillWindow(r, references[1:]); err != nil {
			return nil, err
		}
	}
	if stored := c.window[r.offset-c.windowStart.offset:][:r.storedSize]; computeChecksum(stored) == r.checksum {
		if block, err := decompressor.DecodeAll(stored, make([]byte, 0, r.size)); err == nil {
			if entries, err := decodeBlock(block); err == nil {
				return entries, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: the block at offset %d of part %d of %s does not match its checksum", ErrDamaged, r.offset, r.part, c.name)
}

// fillWindow reads the block of first, and some of those that follow it.
func (c *cursor) fillWindow(first blockReference, following Entries) (err error) {
	length, maxLength := first.storedSize, uint64(min(c.selected.MaxCount*readAheadPerEntry, maxReadAhead))
	for _, entry := range following {
		r := decodeReference(entry.value)
		if r.part != first.part || r.offset != first.offset+length || length >= maxLength {
			break
		}
		length += r.storedSize
	}
	name, offset := c.name, int(first.offset)+headerSize
	if first.part < c.partCount {
		name, offset = formatPartName(c.name, first.part), int(first.offset)
	}
	c.window, err = c.read(name, offset, int(length))
	c.windowStart = first
	return err
}
