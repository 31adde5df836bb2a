package fork

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// role says whether a replica acts for its operator. At most one of an operator's replicas does, or else
// the operator could count on both sides of a fork. The values are stored.
type role uint8

const (
	// roleAdmitted releases items. It is the role of a voter without a stored state: one of a new
	// cluster, of an earlier release, or the source of a recovery.
	roleAdmitted role = iota
	// roleJoining lacks what its operator has applied before.
	roleJoining
	// roleInheriting has received a handover, and is admitted once it is a voter and has reached that head.
	roleInheriting
	// roleRetired was admitted until a replica on another node began to replace it, and sends that one a handover.
	roleRetired
)

// voterHandover is the state of handing an operator's right to release from its old replica to its new one.
type voterHandover struct {
	// isRolePending says that the role may not be durable yet.
	isRolePending bool
	// siblingTick is the last tick in which a joining replica knew of another one of its operator.
	siblingTick uint64
}

// IsAdmitted reports whether the replica is the one that releases its operator's items.
func (r *Releaser) IsAdmitted() bool { return r.role == roleAdmitted && !r.isRolePending }

// IsHandingOver reports whether the replica's successor may still need its handover.
func (r *Releaser) IsHandingOver() bool { return r.role == roleRetired }

// representsOperator reports whether the replica sends heads to other operators. An answer from one that
// knows less than its sibling would hide what the sibling has released.
func (r *Releaser) representsOperator() bool {
	if r.role == roleJoining && r.credentials.HasDeparted() { // It no longer hears of its siblings.
		return false
	}
	//guard:require I10 TestOneReplicaOfAnOperatorActsAtATime
	return r.role != roleRetired && (r.role != roleJoining || !r.config.Host.HasSiblingReplica())
}

func (r *Releaser) setRole(next role) {
	r.role, r.isRolePending, r.isAnnouncementDue = next, true, true
	r.saveState()
}

// followReplica takes the changes of the replica's recovery ID and membership.
func (r *Releaser) followReplica(status *replica.Status) {
	if recoveryID := (peerproto.RecoveryID{Time: status.RecoveryTime, Index: status.RecoveryIndex}); recoveryID != r.recoveryID {
		r.state, r.evidence, r.forkCheck = state{recoveryID: recoveryID, role: r.role}, evidence{}, forkCheck{}
		r.notDue, r.due = nil, nil
		clear(r.itemCounts[:])
		r.restartExchange()
		r.saveState()
	}
	if r.recoveryCheckedIndex = 0; !status.IsRecoveryUnknown {
		r.recoveryCheckedIndex = status.Applied
	}
	// The handover starts before the end of the replacement, which with two operators down is the last step that needs this node.
	switch isLeaving := status.IsReplaced || status.IsOutgoing; {
	case r.role == roleAdmitted && isLeaving:
		r.setRole(roleRetired)
	case r.role == roleAdmitted && !status.IsVoter, r.role == roleRetired && !isLeaving && (!status.IsVoter || status.IsCaughtUp):
		r.setRole(roleJoining)
	}
}

func (r *Releaser) tickVoterHandover() {
	if r.role == roleJoining && r.config.Host.HasSiblingReplica() {
		r.siblingTick = r.tickCount
	}
}

func (r *Releaser) advanceVoterHandover(status *replica.Status) {
	if r.isRolePending && r.config.Store.IsHostStateDurable() {
		r.isRolePending, r.queried = false, cluster.AllOperators
	}
	if r.updateRelation(&r.own) == relationConflict {
		r.blockReplica("the head of this operator's previous replica is not on this replica's log")
	}
	switch r.role {
	case roleJoining:
		//guard:require I10 only=r. TestOneReplicaOfAnOperatorActsAtATime TestEmptyReplicaNeedsThreeOperatorsOnItsLog
		if status.IsVoter && r.tickCount > r.siblingTick+TimeoutTicks && len(r.listAgreedHeads()) >= cluster.Threshold {
			r.setRole(roleAdmitted)
		}
	case roleInheriting:
		//guard:require I10 only=relation TestSuccessorInheritsHeadAndBlock
		if r.own.relation == relationOnLog && status.IsVoter {
			r.setRole(roleAdmitted)
		}
	default:
	}
}

// sendHandover waits until a restart can no longer make the replica release, and until its head covers
// all that it has released.
func (r *Releaser) sendHandover() {
	//guard:reject I10 only=isRolePending TestOneReplicaOfAnOperatorActsAtATime
	if r.role != roleRetired || r.isRolePending {
		return
	}
	if index, _ := r.config.Log.GetComparableHead(); r.own.Index < index {
		r.isAnnouncementDue = true
		return
	}
	for _, node := range r.config.Host.ListPeerNodes() {
		if node.Operator() == r.config.Self {
			r.config.Network.Send(node, r.config.Scope.Shard, &peerproto.Heads{Head: r.own.SignedHead, Certificate: r.certificate, IsBlocked: r.isBlocked})
		}
	}
}

// handleHandover takes the heads of the operator's previous replica. That one may have held heads of
// other operators which this one lacks, so the wait after a start begins again.
func (r *Releaser) handleHandover(message *peerproto.Heads) {
	if r.role != roleJoining || message.Head.GetRecoveryID() != r.recoveryID {
		return
	}
	r.own, r.certificate = trackedHead{SignedHead: message.Head}, message.Certificate
	r.restartExchange()
	r.setRole(roleInheriting)
	//guard:reject I10 TestSuccessorInheritsHeadAndBlock
	if message.IsBlocked {
		r.blockReplica("this operator's previous replica was blocked")
	}
}
