package wal

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

const (
	// FormatVersion covers the catalog, the segments, the index files, the runs and the layout of state keys. Version 1 had no
	// runs, version 2 no cluster ID, version 3 one database for the states of all shards, and version 4 no votes.
	FormatVersion = 5
	// SeparateStatesVersion is the first version whose files need no migration.
	SeparateStatesVersion = 4
)

// A Generation identifies one copy of one shard in a store. A shard that is replaced gets a new generation,
// which makes the replacement one atomic log record.
type Generation uint32

// A Catalog describes all logs after the records before EndPosition. A position is an offset into
// the concatenation of all segments that the store has ever had. The exported fields are stored.
type Catalog struct {
	Version        int
	StoreID        StoreID
	ClusterID      cluster.ID `json:",omitzero"`
	EndPosition    uint64
	LastGeneration Generation
	Logs           map[Generation]*CatalogLog
}

// A CatalogLog describes the log of one generation.
type CatalogLog struct {
	Shard cluster.Shard
	disk.LogState
	// LastTerm is the term at LastIndex, for the repair of a log whose last entry is damaged. Zero means unknown.
	LastTerm uint64 `json:",omitzero"`
	// LastChangeIndex is that of the latest appended membership change, which is an entry whose type is not zero.
	// It may have been dropped or replaced since.
	LastChangeIndex uint64 `json:",omitzero"`
	// DamagedIndex is the entry that was last found damaged, or zero. It may have been dropped or replaced since.
	DamagedIndex uint64 `json:",omitzero"`
	// Untruncated is the end that the log had before RepairLog truncated it, until the log's next record.
	Untruncated *LogEnd `json:",omitzero"`
	// IndexOrigin is the BaseIndex at creation. The index file starts with the entry after it.
	IndexOrigin uint64
	// IsPrepared says that the log is not the shard's yet (see RecordPrepare).
	IsPrepared bool `json:",omitzero"`

	// recentPositions holds the record positions of the last entries, which the index file lacks.
	recentPositions []uint64
	// staged includes the entries that are being written. Only the group commit uses it.
	staged disk.LogState
}

// getFirstRecentIndex returns the index of the entry at recentPositions[0].
func (l *CatalogLog) getFirstRecentIndex() uint64 {
	return l.LastIndex + 1 - uint64(len(l.recentPositions))
}

// findGeneration returns the shard's current generation, or 0.
func (c *Catalog) findGeneration(shard cluster.Shard) Generation {
	for generation, log := range c.Logs {
		if log.Shard == shard && !log.IsPrepared {
			return generation
		}
	}
	return 0
}

// stage returns an error if r cannot follow the records that were applied or staged. A record of
// another kind than RecordAppend must be applied before the next one is staged.
func (c *Catalog) stage(r *Record) error {
	log := c.Logs[r.Generation]
	switch {
	case r.Kind == RecordPrepare && log == nil, r.Kind == RecordCreate && (log == nil || log.IsPrepared), r.Kind == RecordDelete && log != nil:
		return nil
	case log == nil:
		return disk.ErrClosed
	case r.Kind == RecordAppend:
		return log.staged.Apply(disk.LogWrite{Entries: r.Write.Entries})
	case r.Kind == RecordMoveBase:
		return log.CheckRange(r.BaseIndex, r.BaseIndex+1)
	}
	return fmt.Errorf("record of kind %d is not valid for generation %d", r.Kind, r.Generation)
}

// apply applies a staged record that is stored at position.
func (c *Catalog) apply(r *Record, position uint64) {
	log := c.Logs[r.Generation]
	if log != nil {
		//guard:effect I8 storage.TestRepairKeepsTheCommittedEntriesAfterADamagedOne
		log.Untruncated = nil
	}
	switch r.Kind {
	case RecordAppend:
		if entries := r.Write.Entries; len(entries) > 0 {
			log.LastTerm = entries[len(entries)-1].Term
			firstRecentIndex := log.getFirstRecentIndex()
			log.recentPositions = log.recentPositions[:max(entries[0].Index, firstRecentIndex)-firstRecentIndex]
			for i := range entries {
				if entries[i].Type != 0 {
					log.LastChangeIndex = entries[i].Index
				}
				log.recentPositions = append(log.recentPositions, position)
			}
		}
		_ = log.Apply(r.Write) // stage has checked the write
	case RecordPrepare:
		c.prepareLog(r)
	case RecordCreate:
		if log == nil {
			log = c.prepareLog(r)
		}
		delete(c.Logs, c.findGeneration(r.Shard))
		log.HardState, log.Metadata, log.Votes, log.IsPrepared = r.Write.HardState, slices.Clone(r.Write.Metadata), r.Write.Votes, false
		log.staged = log.LogState
	case RecordDelete:
		delete(c.Logs, r.Generation)
	case RecordMoveBase:
		log.BaseIndex, log.BaseTerm = r.BaseIndex, r.BaseTerm
		log.staged = log.LogState
	}
}

func (c *Catalog) prepareLog(r *Record) *CatalogLog {
	state := disk.LogState{BaseIndex: r.BaseIndex, BaseTerm: r.BaseTerm, LastIndex: r.BaseIndex}
	log := &CatalogLog{Shard: r.Shard, LogState: state, IndexOrigin: r.BaseIndex, IsPrepared: true, staged: state}
	c.Logs[r.Generation], c.LastGeneration = log, max(c.LastGeneration, r.Generation)
	return log
}

// clone returns a copy that later records do not change.
func (c *Catalog) clone() *Catalog {
	cloned := *c
	cloned.Logs = make(map[Generation]*CatalogLog, len(c.Logs))
	for generation, log := range c.Logs {
		cloned.Logs[generation] = &CatalogLog{
			Shard: log.Shard, LogState: log.LogState, LastTerm: log.LastTerm, IndexOrigin: log.IndexOrigin, IsPrepared: log.IsPrepared,
			LastChangeIndex: log.LastChangeIndex, DamagedIndex: log.DamagedIndex, Untruncated: log.Untruncated,
			recentPositions: slices.Clone(log.recentPositions),
		}
	}
	return &cloned
}
