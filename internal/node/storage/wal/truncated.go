package wal

import (
	"errors"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// VisitTruncatedEntries passes visit each readable entry that RepairLog has truncated, in order.
func (l *Log) VisitTruncatedEntries(visit func(disk.Entry)) error {
	log := l.logs.CloneCatalog().Logs[l.Generation]
	if log.Untruncated == nil {
		return nil
	}
	for index := log.LastIndex + 1; index <= log.Untruncated.LastIndex; index++ {
		var entries []disk.Entry
		positions, err := l.logs.readIndexFile(l.Generation, log.IndexOrigin, index, 1)
		if err == nil {
			entries, err = l.logs.readEntries(l.Generation, index, positions, 0)
		}
		if err == nil {
			visit(entries[0])
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return err
		}
	}
	return nil
}
