package history

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// ownStore takes the place of a peer's ID.
const ownStore cluster.NodeID = 0

// A source is one node's copy of a segment. Its methods run in a task, and call done in a task. For ownStore they block,
// and call it before they return.
type source struct {
	*loader
	segment Segment
	node    cluster.NodeID
}

// readPart reads the header or page at index. A page needs the segment's header as directory.
func (s source) readPart(index int, directory *part, done func(*part, error)) {
	switch {
	case s.node == ownStore:
		done(s.readOwnPart(index, directory))
	case index == headerIndex:
		s.requestRange(directoryPart, 0, s.segment.getDirectorySize(), nil, func(data []byte, err error) {
			loaded := &part{data: data}
			if err == nil {
				loaded.header, err = decodeDirectory(s.segment, data)
			}
			done(loaded, err)
		})
	default:
		entry := &directory.header[index]
		s.requestRange(firstPagePart+uint64(index), 0, entry.size, nil, func(page []byte, err error) {
			if err == nil {
				err = entry.verifyPage(page)
			}
			if err != nil {
				done(nil, err)
			} else {
				done(entry.decodePage(page))
			}
		})
	}
}

// readOwnPart is readPart for ownStore. directory may be nil. The copies of AddFallback have their own offsets, so each is
// read with its own header if the first object is damaged.
func (s source) readOwnPart(index int, directory *part) (*part, error) {
	loaded, err := s.readStoredPart(s.config.Store, index, directory)
	if copies := listCopies(s.config.Store); isObjectError(err) && len(copies) > 1 {
		for _, store := range copies {
			if loaded, err := s.readStoredPart(store, index, nil); err == nil {
				return loaded, nil
			}
		}
	}
	return loaded, err
}

func (s source) readStoredPart(store Store, index int, directory *part) (*part, error) {
	if directory == nil || !directory.hasOffsets {
		data, err := s.readOwnRange(store, 0, s.segment.getHeaderSize())
		if err != nil {
			return nil, err
		}
		directory = &part{hasOffsets: true, data: data[:s.segment.getDirectorySize()]}
		if directory.header, err = decodeHeader(s.segment, data); err != nil {
			return nil, err
		}
		s.cachePart(partID{s.segment.Root, headerIndex}, directory)
	}
	if index == headerIndex {
		return directory, nil
	}
	if index >= len(directory.header) {
		return nil, fmt.Errorf("the segment has %d pages, expected more than %d", len(directory.header), index)
	}
	entry := &directory.header[index]
	page, err := s.readOwnRange(store, entry.offset, entry.endOffset-entry.offset)
	if err == nil {
		page, err = entry.decompressPage(page, make([]byte, entry.size))
	}
	if err != nil {
		return nil, err
	}
	return entry.decodePage(page)
}

func (s source) readOwnRange(store Store, offset, length int) ([]byte, error) {
	data, err := store.ReadRange(s.segment.formatName(s.prefix), offset, length)
	s.recordReadResult(err)
	return data, err
}

// readFromAny calls read with the source of each of nodes in turn, until one succeeds. nodes must not be empty. If all
// fail, the error is that of ownStore, or else the last one.
func readFromAny[T any](l *loader, segment Segment, nodes []cluster.NodeID, read func(source, func(T, error)), done func(T, error)) {
	read(source{l, segment, nodes[0]}, func(result T, err error) {
		if err == nil || len(nodes) == 1 {
			done(result, err)
			return
		}
		readFromAny(l, segment, nodes[1:], read, func(result T, laterErr error) {
			if laterErr != nil && nodes[0] == ownStore {
				laterErr = err
			}
			done(result, laterErr)
		})
	})
}
