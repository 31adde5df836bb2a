package archive

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// A logPart says that the archive of cursor holds the replica's own log up to lastIndex. Its later entries can be a lost log's.
type logPart struct {
	cursor    *fileCursor
	lastIndex uint64
}

// A lostLogFilter chooses between the archives of a replica's log and those of a log that a recovery has replaced.
type lostLogFilter struct {
	// log is the replica's, or zero.
	log     disk.LogState
	cursors []*fileCursor
	// parts is computed at the first conflict, because that reads archives twice.
	parts    []logPart
	isTraced bool
}

// selectTerm returns the term of the replica's log at index, which is that of each opened cursor's current entry. If the archives
// do not connect index to the log's base, it returns the highest term, because a recovery raises it.
func (f *lostLogFilter) selectTerm(opened []*fileCursor, index uint64) uint64 {
	term := slices.MaxFunc(opened, func(a, b *fileCursor) int { return cmp.Compare(a.current.Term, b.current.Term) }).current.Term
	if !slices.ContainsFunc(opened, func(cursor *fileCursor) bool { return cursor.current.Term != term }) {
		return term
	}
	if !f.isTraced {
		f.parts, f.isTraced = f.traceLog(index), true
	}
	for _, part := range f.parts {
		if index <= part.lastIndex && slices.Contains(opened, part.cursor) {
			return part.cursor.current.Term
		}
	}
	return term
}

// traceLog follows the archives back from the log's base to firstIndex. An index and its term identify all earlier entries.
func (f *lostLogFilter) traceLog(firstIndex uint64) (parts []logPart) {
	for index, term := f.log.BaseIndex, f.log.BaseTerm; index >= firstIndex && term != 0; {
		i := slices.IndexFunc(f.cursors, func(cursor *fileCursor) bool { return cursor.hasEntry(index, term) })
		if i < 0 {
			break
		}
		parts = append(parts, logPart{f.cursors[i], index})
		index, term = f.cursors[i].firstIndex-1, f.cursors[i].previousTerm
	}
	return parts
}

// hasEntry does not move c. It is false for an unreadable archive, whose error the fileMerger returns when it gets there.
func (c *fileCursor) hasEntry(index, term uint64) bool {
	other := fileCursor{File: c.File, path: c.path, pace: c.pace}
	if index < c.firstIndex || index > c.lastIndex || other.open() != nil {
		return false
	}
	entry, err := other.readEntry(index)
	return err == nil && entry.Term == term
}
