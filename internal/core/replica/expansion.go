package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A shard grows from the only voter after an offline recovery to four or five in one entry. Each configuration
// in between would need all of its voters, or could not replace one.
//
// That entry needs no joint configuration, although the new voters have a quorum without the old one: the old
// quorum is a single replica, which appends nothing after the entry until it has applied it. As a leader it accepts no
// proposal before then. Otherwise it does not campaign, and commits the entry, which is on its whole quorum's disk.

// promotionRequest is a verified body of a changeEnterJoint.
type promotionRequest struct {
	from      ID
	body      []byte
	expiresAt time.Duration
}

func (m *membership) applyExpansion(scope Scope, body []byte) error {
	if m.voters.count() != 1 {
		return errors.New("expansion needs a configuration of one voter")
	}
	for promotion := range slices.Chunk(body, promotionBytes) {
		if err := cmp.Or(m.enterJoint(scope, promotion), m.leaveJoint()); err != nil {
			return err
		}
	}
	if count := m.voters.count(); count != 1+len(body)/promotionBytes || getMajority(count) < cluster.Threshold {
		return fmt.Errorf("expansion of %d bytes gives %d voters, expected one more for each promotion and at least four", len(body), count)
	}
	return nil
}

func (r *Replica) isOnlyVoter() bool {
	return r.membership.voters.count() == 1 && r.membership.hasVoter(r.id) && !r.membership.isJoint()
}

// proposeExpansion does nothing until enough caught-up learners have asked for a promotion.
func (r *Replica) proposeExpansion() {
	var body []byte
	for slot, request := range r.promotionRequests {
		if slot != r.id.getSlot() && r.now < request.expiresAt && r.findFollower(request.from) != nil {
			body = append(body, request.body...)
		}
	}
	if getMajority(1+len(body)/promotionBytes) >= cluster.Threshold {
		r.proposeChange(encodeChange(changeExpand, body))
	}
}

// findPendingExpansion returns the index of the only voter's first unapplied membership entry, or zero.
func (r *Replica) findPendingExpansion() uint64 {
	for index := max(r.applied, r.membership.changedAt.index) + 1; r.isOnlyVoter() && index <= r.log.lastIndex; index++ {
		entries, err := r.log.Entries(index, index+1, maxApplyBytes)
		if err != nil {
			panic(err) // See logStore.getTerm.
		}
		if entries[0].GetType() != raftpb.EntryNormal {
			return index
		}
	}
	return 0
}

// commitPendingExpansion is for a replica that does not lead.
func (r *Replica) commitPendingExpansion() {
	if index := r.findPendingExpansion(); index != 0 && index <= r.durableIndex && r.leader == 0 {
		//guard:effect I8 sim.TestRecoveryFinishesAfterAPowerLossDuringTheExpansion group=expansion
		r.commitWithoutLeader(newID(r.config.Self, 0), index) // The library takes no message from its own ID.
	}
}
