package replica

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/disk"
)

// ExportMembership returns the membership as of Status.Applied, in bytes that are identical on all
// replicas, and the term of the entry at that index. Within Host.Apply, that is the entry being
// applied. It returns false while a restarted replica replays entries from before its latest
// membership change.
func (r *Replica) ExportMembership() (encoded []byte, term uint64, ok bool) {
	if r.applied < r.membership.changedAt.index {
		return nil, 0, false
	}
	return r.membership.encode(), r.appliedTerm, true
}

// BuildCheckpointWrite returns the first write of a log whose base is a checkpoint at the given
// index, from what ExportMembership returned at that index. The replica that opens the log joins
// as a learner under a new ID.
func BuildCheckpointWrite(encoded []byte, index, term uint64) (disk.LogWrite, error) {
	decoded, err := decodeMembership(encoded)
	if err != nil {
		return disk.LogWrite{}, err
	}
	if at := decoded.changedAt; decoded.voters.count() == 0 || at.index > index || at.term > term {
		return disk.LogWrite{}, fmt.Errorf("membership of index %d and term %d does not fit a checkpoint of index %d and term %d", at.index, at.term, index, term)
	}
	return disk.LogWrite{
		HardState: disk.HardState{Term: term, Commit: index},
		Metadata:  metadata{membership: decoded}.encodeMetadata(),
	}, nil
}
