package replica

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// GetHostState returns the latest argument of SaveHostState, or the stored one after a start. A
// checkpoint keeps it, and an offline recovery erases it.
func (r *Replica) GetHostState() []byte { return []byte(r.hostState) }

// SaveHostState makes the next Advance store state with the replica's metadata.
func (r *Replica) SaveHostState(state []byte) { r.hostState, r.isMetadataDirty = string(state), true }

// IsHostStateDurable reports whether the latest argument of SaveHostState is on the disk.
func (r *Replica) IsHostStateDurable() bool {
	return !r.isMetadataDirty && !slices.ContainsFunc(r.writes, func(write pendingWrite) bool { return write.hasMetadata })
}

// HasUnsavedMetadata reports whether Advance would write the metadata. While a membership change or a new
// ID is pending, the stored metadata is ahead of the replica's, and must not be overwritten.
func (r *Replica) HasUnsavedMetadata() bool {
	return r.isMetadataDirty && r.stagedChange == nil && !r.needsNewID
}

// SaveCommit starts a write of the commit index, unless an earlier write has one of at least index.
func (r *Replica) SaveCommit(index uint64) {
	if r.savedCommit < index {
		r.persist(disk.LogWrite{})
	}
}

// GetDurableCommit returns the commit index on the disk. A restarted replica applies its log that far.
func (r *Replica) GetDurableCommit() uint64 {
	if len(r.writes) > 0 {
		return r.writes[0].previousCommit
	}
	return r.savedCommit
}

// persistMetadata writes changed metadata, and a commit index that no write has carried for commitSaveTicks.
// A replica that lost its commit index would forget which entries it has applied (I8).
func (r *Replica) persistMetadata() {
	switch {
	case r.HasUnsavedMetadata():
		r.isMetadataDirty = false
		r.persist(disk.LogWrite{Metadata: r.encodeMetadata()})
	case r.log.hardState.Commit == r.savedCommit:
		r.commitSavedAtTick = r.tickCount
	case r.tickCount >= r.commitSavedAtTick+commitSaveTicks:
		//guard:effect I8 sim.TestCrashForgetsNoEntryAfter100Milliseconds
		r.persist(disk.LogWrite{})
	}
}
