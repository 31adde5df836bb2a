package replica

import "github.com/cuvane/cuvane/internal/core/disk"

// SaveVotes starts a write of records, which also has the commit index. They are on the disk once GetDurableWriteCount
// reaches the result.
func (r *Replica) SaveVotes(records []disk.VoteRecord) (writeCount uint64) {
	r.voteChanges = append(r.voteChanges, records...)
	r.persist(disk.LogWrite{})
	return r.durableWriteCount + uint64(len(r.writes))
}

// DeleteVotes deletes the record with key in the next write, whose commit index covers all that is applied now.
func (r *Replica) DeleteVotes(key uint64) {
	r.voteChanges = append(r.voteChanges, disk.VoteRecord{Key: key})
}

// GetDurableWriteCount returns the number of writes that have completed since New.
func (r *Replica) GetDurableWriteCount() uint64 { return r.durableWriteCount }
