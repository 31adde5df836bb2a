package storage

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// formatVersion covers the catalog, the segments, the index files, the runs and the layout of state keys.
// Version 1 had no runs, and version 2 no cluster ID.
const formatVersion = 3

// A catalog describes all logs after the records before EndPosition. A position is an offset into
// the concatenation of all segments that the store has ever had. The exported fields are stored.
type catalog struct {
	Version        int
	StoreID        storeID
	ClusterID      cluster.ID `json:",omitzero"`
	EndPosition    uint64
	LastGeneration generation
	Logs           map[generation]*catalogLog
}

// A catalogLog describes the log of one generation.
type catalogLog struct {
	Shard cluster.Shard
	disk.LogState
	// IndexOrigin is the BaseIndex at creation. The index file starts with the entry after it.
	IndexOrigin uint64
	// IsPrepared says that the log is not the shard's yet (see recordPrepare).
	IsPrepared bool `json:",omitzero"`

	// recentPositions holds the record positions of the last entries, which the index file lacks.
	recentPositions []uint64
	// staged includes the appends that are being written. Only the group commit uses it.
	staged disk.LogState
}

// getFirstRecentIndex returns the index of the entry at recentPositions[0].
func (l *catalogLog) getFirstRecentIndex() uint64 {
	return l.LastIndex + 1 - uint64(len(l.recentPositions))
}

// findGeneration returns the shard's current generation, or 0.
func (c *catalog) findGeneration(shard cluster.Shard) generation {
	for generation, log := range c.Logs {
		if log.Shard == shard && !log.IsPrepared {
			return generation
		}
	}
	return 0
}

// stage returns an error if r cannot follow the records that were applied or staged. A record of
// another kind than recordAppend must be applied before the next one is staged.
func (c *catalog) stage(r *record) error {
	log := c.Logs[r.generation]
	switch {
	case r.kind == recordPrepare && log == nil, r.kind == recordCreate && (log == nil || log.IsPrepared), r.kind == recordDelete && log != nil:
		return nil
	case log == nil:
		return ErrClosed
	case r.kind == recordAppend:
		return log.staged.Apply(r.write)
	case r.kind == recordMoveBase:
		return log.CheckRange(r.baseIndex, r.baseIndex+1)
	}
	return fmt.Errorf("record of kind %d is not valid for generation %d", r.kind, r.generation)
}

// apply applies a staged record that is stored at position.
func (c *catalog) apply(r *record, position uint64) {
	log := c.Logs[r.generation]
	switch r.kind {
	case recordAppend:
		if entries := r.write.Entries; len(entries) > 0 {
			firstRecentIndex := log.getFirstRecentIndex()
			log.recentPositions = log.recentPositions[:max(entries[0].Index, firstRecentIndex)-firstRecentIndex]
			for range entries {
				log.recentPositions = append(log.recentPositions, position)
			}
		}
		_ = log.Apply(r.write) // stage has checked the write
	case recordPrepare:
		c.prepareLog(r)
	case recordCreate:
		if log == nil {
			log = c.prepareLog(r)
		}
		delete(c.Logs, c.findGeneration(r.shard))
		log.HardState, log.Metadata, log.IsPrepared = r.write.HardState, slices.Clone(r.write.Metadata), false
		log.staged = log.LogState
	case recordDelete:
		delete(c.Logs, r.generation)
	case recordMoveBase:
		log.BaseIndex, log.BaseTerm = r.baseIndex, r.baseTerm
		log.staged = log.LogState
	}
}

func (c *catalog) prepareLog(r *record) *catalogLog {
	state := disk.LogState{BaseIndex: r.baseIndex, BaseTerm: r.baseTerm, LastIndex: r.baseIndex}
	log := &catalogLog{Shard: r.shard, LogState: state, IndexOrigin: r.baseIndex, IsPrepared: true, staged: state}
	c.Logs[r.generation], c.LastGeneration = log, max(c.LastGeneration, r.generation)
	return log
}

// clone returns a copy that later records do not change.
func (c *catalog) clone() *catalog {
	cloned := *c
	cloned.Logs = make(map[generation]*catalogLog, len(c.Logs))
	for generation, log := range c.Logs {
		cloned.Logs[generation] = &catalogLog{
			Shard: log.Shard, LogState: log.LogState, IndexOrigin: log.IndexOrigin, IsPrepared: log.IsPrepared,
			recentPositions: slices.Clone(log.recentPositions),
		}
	}
	return &cloned
}
