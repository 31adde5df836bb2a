package replica

import (
	"log/slog"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// newReplacedReplica returns a replica with commit index 10, whose successor three operators report.
func newReplacedReplica() *Replica {
	self, successor := cluster.NewNodeID(1, 1), newID(cluster.NewNodeID(1, 2), 2)
	r := &Replica{config: Config{Self: self}, logger: slog.New(slog.DiscardHandler), log: &logStore{hardState: disk.HardState{Commit: 10}}}
	r.id = newID(self, 1)
	r.membership.voters[0] = r.id
	for slot := 1; slot <= cluster.Threshold; slot++ {
		r.reports[slot].membership.voters[0], r.reports[slot].membership.generations[0] = successor, 20
	}
	return r
}

func TestReplicaThatMissedARecoveryJoinsAgainInsteadOfLeaving(t *testing.T) {
	for reportCount, isRemoved := range []bool{true, true, false} {
		r := newReplacedReplica()
		r.applied = 10
		for i := range reportCount {
			r.reports[1+i].membership.recoveryTime = 1
		}
		if r.detectReplacement(); r.isRemoved != isRemoved || r.needsNewID == isRemoved {
			t.Errorf("with %d reports of a recovery: isRemoved = %t, needsNewID = %t", reportCount, r.isRemoved, r.needsNewID)
		}
	}
}

func TestReplacedReplicaIsRemovedOnlyAfterItsReplay(t *testing.T) {
	r := newReplacedReplica()
	for _, r.applied = range []uint64{9, 10} {
		if r.detectReplacement(); r.isRemoved != (r.applied == 10) || r.needsNewID {
			t.Errorf("at applied index %d of 10: isRemoved = %t, needsNewID = %t", r.applied, r.isRemoved, r.needsNewID)
		}
	}
}
