package keyindex

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// A part is consecutive pages without their checksums. It depends only on the keys and not on the runs that hold them, so
// replicas sign the same parts. A receiver appends the pages to a run without decoding them (journal/parallel-rebuilds.md).
// The peer protocol thus fixes the result of encodePage.

// A PartReader reads the parts of an acquired View. It is safe for concurrent use.
type PartReader struct {
	runs []filteredRun
	// sortBuffers returns the records of each buffer in order.
	sortBuffers func() [][]Record
}

// NewPartReader reads no file.
func (v *View) NewPartReader() *PartReader {
	return &PartReader{runs: v.runs, sortBuffers: sync.OnceValue(func() (sorted [][]Record) {
		for i := range v.buffers {
			sorted = append(sorted, v.buffers[i].sortRecords())
		}
		return sorted
	})}
}

// ReadPart is disk.Snapshot.ReadIndexPart.
func (p *PartReader) ReadPart(lower, upper []byte, maxSize int) (part, next []byte, err error) {
	first, end := DecodeKey(lower), DecodeKey(upper)
	maxSize = max(maxSize, pageSize)
	var sources []recordSource
	for _, records := range p.sortBuffers() {
		start, _ := slices.BinarySearchFunc(records, first, compareKeys)
		sources = append(sources, newSliceSource(records[start:]))
	}
	for _, r := range p.runs {
		sources = append(sources, r.newSource(r.findFirstGroup(first.high), false))
	}
	// pending holds the records that are in no page yet. A page depends on the next maxRecordsPerPage records of the range.
	var pending []Record
	addPages := func(minCount int) (hasRoom bool) {
		rest := pending
		for len(rest) >= minCount && len(part)+pageSize <= maxSize {
			if len(part) == pageSize { // Most parts of a small index have one page.
				part = slices.Grow(part, maxSize-pageSize)
			}
			part = append(part, make([]byte, pageSize)...)
			rest = rest[encodePage((*[pageSize]byte)(part[len(part)-pageSize:]), rest):]
		}
		pending = append(pending[:0], rest...)
		return len(part)+pageSize <= maxSize
	}
	if err := mergeSources(sources, false, func(records []Record) bool {
		start, stop := 0, len(records)
		if records[0].high <= first.high {
			start, _ = slices.BinarySearchFunc(records, first, compareKeys)
		}
		if records[stop-1].high >= end.high {
			stop, _ = slices.BinarySearchFunc(records, end, compareKeys)
		}
		pending = append(pending, records[min(start, stop):stop]...)
		// A record remains, which becomes next if the part is full.
		return stop == len(records) && (len(pending) < 4*maxRecordsPerPage || addPages(maxRecordsPerPage+1))
	}); err != nil {
		return nil, nil, err
	}
	if addPages(1); len(pending) > 0 {
		next, _ = pending[0].splitFields(new([RecordSize]byte))
	}
	return part, next, nil
}

// AddPart adds a result of ReadPart, whose keys must be greater than the previous ones.
func (b *Builder) AddPart(part []byte) error {
	if len(part) == 0 || len(part)%pageSize != 0 {
		return fmt.Errorf("a part of the index has %d bytes, expected a positive multiple of %d", len(part), pageSize)
	}
	if err := b.createWriter(); err != nil {
		return err
	}
	for encoded := range slices.Chunk(part, pageSize) {
		page := (*[pageSize]byte)(encoded)
		count, high := int(binary.BigEndian.Uint16(encoded)), readFirstHighWord(page)
		if count == 0 || count > maxRecordsPerPage || high < max(b.lastHigh, disk.FirstHashedPrefix<<56) || high>>56 > disk.LastHashedPrefix {
			return fmt.Errorf("a page of the index has %d keys from %#x on, after a page from %#x on", count, high, b.lastHigh)
		}
		b.lastHigh = high
		if err := b.writer.addEncodedPage(page, count); err != nil {
			return err
		}
	}
	return nil
}
