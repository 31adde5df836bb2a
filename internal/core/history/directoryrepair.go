package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// This file repairs a segment of which no copy has an intact directory. The directory is a function of the pages, and a
// Zstandard frame holds its own length, so the pages can be found without any header. The root then verifies the result.

const (
	sectorSize = 4 << 10
	// maxUnreadableSectors is the number of consecutive failed sectors that count as the end of an object.
	maxUnreadableSectors = 32
	// maxExtraReads bounds the reads of one copy beyond those that an intact object takes.
	maxExtraReads = 1024
	// maxSelections bounds the sets of pages that one search compares with the root.
	maxSelections = 4096
	frameMagic    = "\x28\xb5\x2f\xfd"
)

// A pageCandidate is a frame that decompresses. It may still be damaged, because frames have no checksum.
type pageCandidate struct {
	entry, frame []byte
	// voteCount counts the copies that have the page, and those whose damaged directory has its entry.
	voteCount int
}

// An objectScan reads all readable bytes of one copy, whose size is unknown. Unreadable sectors become zeros.
type objectScan struct {
	source
	data                       []byte
	readCount, unreadableCount int
}

func (s *objectScan) readNextRange(length int, done func([]byte)) {
	maxSize := s.segment.getHeaderSize() + 2*s.segment.Size + s.segment.PageCount*maxFrameOverhead
	if s.readCount++; len(s.data) >= maxSize || s.readCount > maxSize/maxRangeSize+maxExtraReads || s.unreadableCount == maxUnreadableSectors {
		done(s.data)
		return
	}
	s.readObjectRange(len(s.data), length, func(data []byte, err error) {
		switch {
		case err == nil:
			s.data, s.unreadableCount = append(s.data, data...), 0
			s.readNextRange(min(2*length, maxRangeSize), done)
		case !isObjectError(err) && !errors.Is(err, errUnavailable):
			done(s.data)
		case length > 1:
			s.readNextRange(length/2, done)
		default:
			s.data, s.unreadableCount = append(s.data, make([]byte, sectorSize-len(s.data)%sectorSize)...), s.unreadableCount+1
			s.readNextRange(1, done)
		}
	})
}

// cutFrame returns the frame at the start of data, or nil. It reads only the headers of the blocks (RFC 8878, 3.1.1.2).
func cutFrame(data []byte) []byte {
	const blockHeaderSize, runLengthBlock = 3, 1
	var frame zstd.Header
	if frame.Decode(data) != nil {
		return nil
	}
	for end := frame.HeaderSize; end+blockHeaderSize <= len(data); {
		block := int(data[end]) | int(data[end+1])<<8 | int(data[end+2])<<16
		isLast, blockType, size := block&1 != 0, block>>1&3, block>>3
		if blockType == runLengthBlock {
			size = 1
		}
		if end += blockHeaderSize + size; isLast && end <= len(data) {
			return data[:end]
		}
	}
	return nil
}

// findPageCandidates searches a copy of segment for frames.
func findPageCandidates(segment Segment, object []byte) (found []*pageCandidate) {
	rest, buffer := object[min(len(object), segment.getHeaderSize()):], make([]byte, 0, segment.Size)
	for attemptCount := 0; attemptCount < 2*segment.PageCount; attemptCount++ {
		offset := bytes.Index(rest, []byte(frameMagic))
		if offset < 0 {
			break
		}
		frame := cutFrame(rest[offset:])
		// A frame with a damaged length can include the start of the next one, so only a decoded one is skipped.
		if page, err := decompressor.DecodeAll(frame, buffer); err == nil && len(page) >= segment.Kind.getKeySize() {
			found, offset = append(found, &pageCandidate{entry: appendDirectoryEntry(nil, segment.Kind, page), frame: frame}), offset+len(frame)
		} else {
			offset++
		}
		rest = rest[offset:]
	}
	return found
}

// selectPages returns the object that consists of some of candidates and has the root of segment, or nil. It first leaves
// out those with the fewest votes.
func selectPages(segment Segment, candidates []*pageCandidate) *partialObject {
	if len(candidates) < segment.PageCount {
		return nil
	}
	byKey := slices.SortedFunc(slices.Values(candidates), func(a, b *pageCandidate) int { return bytes.Compare(a.entry, b.entry) })
	byVotes := slices.SortedStableFunc(slices.Values(byKey), func(a, b *pageCandidate) int { return cmp.Compare(a.voteCount, b.voteCount) })
	isOmitted, selectionCount := map[*pageCandidate]bool{}, 0
	// omitPages tries each way to omit count of the first limit candidates in byVotes.
	var omitPages func(count, limit int) *partialObject
	omitPages = func(count, limit int) *partialObject {
		if count == 0 {
			selectionCount++
			return assembleObject(segment, slices.DeleteFunc(slices.Clone(byKey), func(c *pageCandidate) bool { return isOmitted[c] }))
		}
		for last := count - 1; last < limit && selectionCount < maxSelections; last++ {
			isOmitted[byVotes[last]] = true
			if object := omitPages(count-1, last); object != nil {
				return object
			}
			delete(isOmitted, byVotes[last])
		}
		return nil
	}
	return omitPages(len(candidates)-segment.PageCount, len(candidates))
}

// assembleObject returns nil unless pages are exactly those of segment.
func assembleObject(segment Segment, pages []*pageCandidate) *partialObject {
	object := &partialObject{directory: []byte(formatLine)}
	for _, page := range pages {
		object.directory, object.compressedPages = append(object.directory, page.entry...), append(object.compressedPages, page.frame)
	}
	//guard:reject I1 TestRepairComputesADirectoryThatNoCopyHas
	if sha256.Sum256(object.directory) != segment.Root {
		return nil
	}
	return object
}

// combineCopies returns the object that the pages of all copies give, or nil.
func combineCopies(segment Segment, copies [][]byte) *partialObject {
	var candidates []*pageCandidate
	byEntry := map[string]*pageCandidate{}
	for _, object := range copies {
		for _, found := range findPageCandidates(segment, object) {
			if byEntry[string(found.entry)] == nil {
				byEntry[string(found.entry)], candidates = found, append(candidates, found)
			}
			byEntry[string(found.entry)].voteCount++
		}
	}
	for _, object := range copies {
		entries := object[min(len(object), len(formatLine)):min(len(object), segment.getDirectorySize())]
		for entry := range slices.Chunk(entries, segment.Kind.getDirectoryEntrySize()) {
			if candidate := byEntry[string(entry)]; candidate != nil {
				candidate.voteCount++
			}
		}
	}
	return selectPages(segment, candidates)
}

// recomputeDirectory reads the copy of each of nodes in turn, until the pages so far give the root of segment. It also tries
// each copy alone, so that no peer's false pages hide an intact one.
func (l *loader) recomputeDirectory(segment Segment, nodes []cluster.NodeID, done func(*partialObject, error)) {
	var copies [][]byte
	readFromAny(l, segment, nodes, func(s source, done func(*partialObject, error)) {
		(&objectScan{source: s}).readNextRange(maxRangeSize, func(data []byte) {
			copies = append(copies, data)
			if object := cmp.Or(combineCopies(segment, [][]byte{data}), combineCopies(segment, copies)); object != nil {
				done(object, nil)
			} else {
				done(nil, fmt.Errorf("%w: no node has an intact directory, and the readable pages do not give it", errDamaged))
			}
		})
	}, done)
}
