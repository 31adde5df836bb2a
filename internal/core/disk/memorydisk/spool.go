package memorydisk

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// Spool implements disk.Spool.
type Spool struct {
	Records, Retained [][]byte
	nextIndex         int
}

// Reopen returns s, as a restarted node finds it.
func (s *Spool) Reopen() *Spool {
	s.nextIndex = 0
	return s
}

// ReadRecord implements disk.Spool.
func (s *Spool) ReadRecord() []byte {
	if s.nextIndex == len(s.Records) {
		return nil
	}
	s.nextIndex++
	return s.Records[s.nextIndex-1]
}

// AppendRecord implements disk.Spool.
func (s *Spool) AppendRecord(record []byte) {
	s.Records, s.nextIndex = append(s.Records[:s.nextIndex], bytes.Clone(record)), s.nextIndex+1
}

// Clear implements disk.Spool.
func (s *Spool) Clear() { *s = Spool{Retained: s.Retained} }

// Retain implements disk.Spool.
func (s *Spool) Retain() { *s = Spool{Retained: s.Records} }

// OpenRetained returns s.Retained.
func (s *Spool) OpenRetained() disk.RetainedSpool { return retainedSpool{s} }

type retainedSpool struct{ spool *Spool }

func (r retainedSpool) ReadRecordAt(index int) []byte {
	if index >= len(r.spool.Retained) {
		return nil
	}
	return r.spool.Retained[index]
}

func (r retainedSpool) Remove() { r.spool.Retained = nil }
