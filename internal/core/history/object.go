package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// This file reads and writes whole objects. No call waits for that.

// A partialObject collects the verified parts of one segment's objects, whose compressed pages may differ.
type partialObject struct {
	directory       []byte
	compressedPages [][]byte
	// sizeTables holds the distinct lists of compressed sizes in those objects, which the root does not cover.
	sizeTables [][]byte
	// hasOwnObject says that the node's store has an object, however damaged.
	hasOwnObject bool
}

// addHeader takes the first bytes of an object. It keeps their list of sizes even if it returns an error.
func (o *partialObject) addHeader(segment Segment, data []byte) (header, error) {
	directory, sizes := data[:segment.getDirectorySize()], data[segment.getDirectorySize():]
	if !slices.ContainsFunc(o.sizeTables, func(known []byte) bool { return bytes.Equal(known, sizes) }) {
		o.sizeTables = append(o.sizeTables, sizes)
	}
	if _, err := decodeDirectory(segment, directory); err == nil && o.directory == nil {
		o.directory, o.compressedPages = directory, make([][]byte, segment.PageCount)
	}
	return decodeHeader(segment, data)
}

// addPage keeps stored if it is the page at index of h, and that is still missing. It returns an error if it stays missing.
func (o *partialObject) addPage(h header, index int, stored []byte) (err error) {
	if o.compressedPages[index] == nil {
		buffer := pagePool.Acquire(h[index].size)
		defer pagePool.Release(buffer)
		if _, err = h[index].decompressPage(stored, buffer); err == nil {
			o.compressedPages[index] = stored
		}
	}
	return err
}

// findMissingPage returns the index of the first missing page from start on, or the number of pages.
func (o *partialObject) findMissingPage(start int) int {
	for start < len(o.compressedPages) && o.compressedPages[start] != nil {
		start++
	}
	return start
}

// encode requires all pages.
func (o *partialObject) encode() []byte {
	var sizes []byte
	for _, page := range o.compressedPages {
		sizes = binary.BigEndian.AppendUint32(sizes, uint32(len(page)))
	}
	return bytes.Join(append([][]byte{o.directory, sizes}, o.compressedPages...), nil)
}

func (s source) readObjectRange(offset, length int, done func([]byte, error)) {
	if s.node == ownStore {
		done(s.config.Store.ReadBulkRange(s.segment.formatName(s.prefix), offset, length))
	} else {
		s.requestRange(objectPart, offset, length, nil, done)
	}
}

// readObject reads the whole object, and adds its intact parts to collected. It succeeds if that is then complete.
func (s source) readObject(collected *partialObject, done func(*partialObject, error)) {
	s.readObjectRange(0, s.segment.getHeaderSize(), func(start []byte, err error) {
		var h header
		if err == nil {
			h, err = collected.addHeader(s.segment, start)
		}
		if err != nil {
			done(nil, err)
			return
		}
		s.readObjectRange(len(start), h.getObjectSize()-len(start), func(body []byte, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			for i := range h {
				if pageErr := collected.addPage(h, i, body[h[i].offset-len(start):h[i].endOffset-len(start)]); pageErr != nil {
					err = pageErr
				}
			}
			done(collected, err)
		})
	})
}

// readMissingPages reads the missing pages from start on separately, at the offsets of each of layouts. That obtains the
// intact pages of an object with a damaged header, a missing end or an unreadable sector. It succeeds if collected is then complete.
func (s source) readMissingPages(collected *partialObject, layouts []header, start int, done func(*partialObject, error)) {
	switch index := collected.findMissingPage(start); {
	case collected.findMissingPage(0) == s.segment.PageCount:
		done(collected, nil)
	case len(layouts) == 0:
		done(nil, fmt.Errorf("%w: no node has an intact copy of page %d", errDamaged, collected.findMissingPage(0)))
	case index == s.segment.PageCount:
		s.readMissingPages(collected, layouts[1:], 0, done)
	default:
		entry := &layouts[0][index]
		s.readObjectRange(entry.offset, entry.endOffset-entry.offset, func(stored []byte, err error) {
			if err == nil {
				err = collected.addPage(layouts[0], index, stored)
			}
			if err == nil || isObjectError(err) || errors.Is(err, errUnavailable) {
				s.readMissingPages(collected, layouts, index+1, done)
			} else {
				done(nil, err)
			}
		})
	}
}

// collectObject completes collected from peers, which must not be empty.
func (l *loader) collectObject(segment Segment, peers []cluster.NodeID, collected *partialObject, done func(*partialObject, error)) {
	readObject := func(peer source, done func(*partialObject, error)) { peer.readObject(collected, done) }
	readFromAny(l, segment, peers, readObject, func(object *partialObject, err error) {
		switch {
		case err == nil || !collected.hasOwnObject && len(collected.sizeTables) == 0:
			done(object, err)
			return
		case collected.directory == nil:
			l.recomputeDirectory(segment, slices.Insert(peers, 0, ownStore), done)
			return
		}
		var layouts []header
		for _, sizes := range collected.sizeTables {
			if layout, err := decodeHeader(segment, slices.Concat(collected.directory, sizes)); err == nil {
				layouts = append(layouts, layout)
			}
		}
		readPages := func(s source, done func(*partialObject, error)) { s.readMissingPages(collected, layouts, 0, done) }
		readFromAny(l, segment, slices.Insert(peers, 0, ownStore), readPages, done)
	})
}

// verifyOwnObject takes an empty collected, and adds the intact parts to it. It blocks.
func (l *loader) verifyOwnObject(segment Segment, collected *partialObject) (err error) {
	source{l, segment, ownStore}.readObject(collected, func(_ *partialObject, readErr error) { err = readErr })
	collected.hasOwnObject = !errors.Is(err, fs.ErrNotExist)
	return err
}

// writeObject stores a segment's object, reads it back and verifies it. It blocks.
func (l *loader) writeObject(segment Segment, object []byte) error {
	name := segment.formatName(l.prefix)
	l.mutex.Lock()
	l.runningWriteCount++
	l.mutex.Unlock()
	err := l.config.Store.Put(name, object)
	if err == nil {
		//guard:effect I8 TestNothingIsEvictedBeforeItIsReadBack
		err = l.verifyOwnObject(segment, new(partialObject))
	}
	if err != nil {
		err = fmt.Errorf("write segment %s: %w", name, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningWriteCount--
	l.writeErr, l.writeErrExpiresAt = err, l.now+max(l.config.Limits.MinAge, storeRetryDelay)
	return err
}
