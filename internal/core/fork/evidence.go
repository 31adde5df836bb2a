package fork

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// blockingCount is the number of operators with conflicting heads that stop a replica. One could be lying.
const blockingCount = 2

// relation is how a head relates to the replica's log. Only relationAhead can change. It also stands for an old head
// whose hash is being loaded.
type relation uint8

const (
	relationAhead relation = iota
	relationOnLog
	relationConflict
)

// trackedHead is a signed head, with its relation to this replica's log and whether its signature was verified.
type trackedHead struct {
	peerproto.SignedHead
	relation   relation
	isVerified bool
}

// operatorHeads is what one operator has sent. A head is never replaced by an earlier one, so that the order
// of messages does not matter. Each pointer may be nil.
type operatorHeads struct {
	latest *trackedHead
	// oldestAhead is kept until the replica reaches it. A replica that lags may never reach latest.
	oldestAhead *trackedHead
	// compared is the latest head that the replica has reached.
	compared *trackedHead

	certificate []*trackedHead
	// certified is the lowest head of certificate.
	certified peerproto.SignedHead
	// hasDroppedLog says that the operator has sent a conflicting head of an earlier recovery.
	hasDroppedLog bool
}

// getAgreedHead returns the operator's latest head that is known to be on the log, or nil.
func (o *operatorHeads) getAgreedHead(recoveryID peerproto.RecoveryID) *trackedHead {
	//guard:reject I10 only=relation TestForkCheckNeedsThreeVerifiedHeadsOnTheLog
	if o.compared == nil || o.compared.relation != relationOnLog || o.compared.GetRecoveryID() != recoveryID {
		return nil
	}
	return o.compared
}

// evidence holds the other operators' heads.
type evidence struct {
	byOperator [departedIndex + 1]operatorHeads
	// unmatched holds the heads in byOperator that were not on the log at the last review. Items share the
	// slice, so it is replaced and never modified.
	unmatched []*trackedHead
	// dissenters holds the operators with a conflicting head in unmatched.
	conflictingOperators cluster.OperatorSet
	// hashWaitTicks is the time for which heads whose hashes are not loaded have stopped all releases.
	hashWaitTicks uint64
}

func isLater(head, other *peerproto.SignedHead) bool {
	return cmp.Or(head.GetRecoveryID().Compare(other.GetRecoveryID()), cmp.Compare(head.Index, other.Index), cmp.Compare(head.KeyEpoch, other.KeyEpoch)) > 0
}

func (r *Releaser) compareHead(head *peerproto.SignedHead) relation {
	isAhead := func() bool {
		index, _ := r.config.Log.GetComparableHead()
		return head.Index > index
	}
	switch {
	//guard:require I10 TestHeadOfAMissedRecoveryIsAConflict
	case head.GetRecoveryID().Compare(r.recoveryID) > 0 && head.RecoveryIndex <= r.recoveryCheckedIndex: // The replica has applied another entry at that recovery's index.
		return relationConflict
	case head.GetRecoveryID().Compare(r.recoveryID) < 0 && head.RecoveryIndex >= r.recoveryID.Index: // The latest recovery has dropped that one.
		return relationConflict
	case isAhead():
		return relationAhead
	//guard:reject I10 TestHeadConflictsUntilItsHashIsLoaded
	case !r.config.Log.LoadHash(head.Index):
		return relationAhead
	case head.Index == 0 || r.config.Log.HasHead(head.Index, head.Hash):
		return relationOnLog
	//guard:reject I10 TestFailedReadIsNoConflict
	case isAhead(): // A read that failed in HasHead leaves the log without a comparable head.
		return relationAhead
	}
	return relationConflict
}

func (r *Releaser) updateRelation(h *trackedHead) relation {
	if h.relation == relationAhead {
		h.relation = r.compareHead(&h.SignedHead)
	}
	return h.relation
}

func (r *Releaser) verifyHead(h *trackedHead) bool {
	scope := &r.config.Scope
	manifest, err := r.credentials.Manifests.GetManifest(h.KeyEpoch)
	h.isVerified = h.isVerified || err == nil && manifest.VerifyStatement(h.Operator, h.AppendStatement(nil, scope.Cluster, scope.Shard), h.Signature)
	return h.isVerified
}

// acceptHead returns nil for a head of an earlier recovery or key epoch, or with an invalid signature. A head that is on the log
// cannot delay or block a release, so its signature is verified only if a certificate needs it.
func (r *Releaser) acceptHead(head peerproto.SignedHead) *trackedHead {
	//guard:reject K3 TestSwitchDropsHeadsOfThePreviousEpoch
	if head.KeyEpoch < r.oldestEpoch {
		return nil
	}
	if index := slices.IndexFunc(r.unmatched, func(h *trackedHead) bool { return h.SignedHead == head }); index >= 0 {
		return r.unmatched[index]
	}
	h := &trackedHead{SignedHead: head}
	//guard:reject I10 TestBlockLastsUntilARecovery TestOnlyVerifiedHeadsOfTwoOperatorsBlock
	if head.GetRecoveryID().Compare(r.recoveryID) < 0 || r.updateRelation(h) != relationOnLog && !r.verifyHead(h) {
		return nil
	}
	return h
}

// recordHeads keeps the head and the certificate that o's operator has sent.
func (r *Releaser) recordHeads(o *operatorHeads, message *peerproto.Heads) {
	// Such a head blocks nothing. It raises an alarm, because a sender that has missed two recoveries cannot see the conflict.
	if head := &message.Head; head.GetRecoveryID().Compare(r.recoveryID) < 0 && !o.hasDroppedLog &&
		r.compareHead(head) == relationConflict && r.verifyHead(&trackedHead{SignedHead: *head}) {
		o.hasDroppedLog = true
		r.raiseConflict(head)
	}
	if o.latest == nil || message.Head != o.latest.SignedHead && !isLater(&o.latest.SignedHead, &message.Head) {
		if h := r.acceptHead(message.Head); h != nil {
			o.latest = h
		}
	}
	if lowest := message.Certificate.GetLowestHead(); isLater(&lowest, &o.certified) {
		o.certificate, o.certified = o.certificate[:0], lowest
		for _, head := range message.Certificate {
			o.certificate = append(o.certificate, r.acceptHead(head))
		}
	}
	r.compareOperatorHeads()
}

// reviewEvidence compares the heads that the replica has reached since the last review.
func (r *Releaser) reviewEvidence() {
	isReached := func(h *trackedHead) bool {
		return r.updateRelation(h) == relationOnLog || h.relation == relationConflict && !r.conflictingOperators.Contains(h.Operator)
	}
	if slices.ContainsFunc(r.unmatched, isReached) {
		r.compareOperatorHeads()
	}
}

func (r *Releaser) compareOperatorHeads() {
	var unmatched []*trackedHead
	collectUnmatched := func(heads ...*trackedHead) {
		for _, h := range heads {
			if h != nil && r.updateRelation(h) != relationOnLog && !slices.Contains(unmatched, h) {
				unmatched = append(unmatched, h)
			}
		}
	}
	for i := range r.byOperator {
		o := &r.byOperator[i]
		if o.oldestAhead != nil && r.updateRelation(o.oldestAhead) != relationAhead {
			o.compared, o.oldestAhead = o.oldestAhead, nil
		}
		if o.latest != nil && r.updateRelation(o.latest) != relationAhead {
			o.compared = o.latest
		} else if o.oldestAhead == nil {
			o.oldestAhead = o.latest
		}
		//guard:effect I10 TestAnswerCarriesTheCurrentHead
		collectUnmatched(o.latest, o.oldestAhead, o.compared)
		//guard:effect I10 TestCertificatesStopOneOfTwoLinkedOperators
		collectUnmatched(o.certificate...)
	}
	//guard:effect I10 sim.TestEquivocatingLeaderOpensOneLog expect=conflicting logs
	r.unmatched = unmatched
	r.reportConflicts()
}

func (r *Releaser) reportConflicts() {
	var conflictingOperators cluster.OperatorSet
	for _, h := range r.unmatched {
		if h.relation != relationConflict {
			continue
		}
		if !(r.conflictingOperators | conflictingOperators).Contains(h.Operator) {
			r.raiseConflict(&h.SignedHead)
		}
		conflictingOperators = conflictingOperators.With(h.Operator)
	}
	if r.conflictingOperators = conflictingOperators; conflictingOperators.Len() >= blockingCount {
		r.blockReplica(fmt.Sprintf("operators %v signed heads that are not on this replica's log", conflictingOperators.ListNumbers()))
	}
}

func (r *Releaser) raiseConflict(head *peerproto.SignedHead) {
	r.config.Alarms.Raise(alarm.HeadConflict, r.config.Scope.Shard, fmt.Sprintf(
		"operator %d signed a head that is not on this replica's log: recovery index %d, recovery time %d, index %d, hash %x, signature %x",
		head.Operator, head.RecoveryIndex, head.RecoveryTime, head.Index, head.Hash, head.Signature))
}

// hasTwoConflictingOperators reports whether heads holds heads of two operators that are still not on the log.
func (r *Releaser) hasTwoConflictingOperators(heads []*trackedHead) bool {
	var operators cluster.OperatorSet
	for _, h := range heads {
		if r.updateRelation(h) != relationOnLog {
			operators = operators.With(h.Operator)
		}
	}
	return operators.Len() >= blockingCount
}

// IsAwaitingHashes reports whether the replica has released nothing for hashLoadTicks, because it cannot load the hashes with
// which to compare two operators' old heads.
func (r *Releaser) IsAwaitingHashes() bool { return r.hashWaitTicks >= hashLoadTicks }

func (r *Releaser) tickHashWait() {
	var operators cluster.OperatorSet
	for _, h := range r.unmatched {
		if index, _ := r.config.Log.GetComparableHead(); h.Index <= index && r.updateRelation(h) == relationAhead {
			operators = operators.With(h.Operator)
		}
	}
	if r.hashWaitTicks++; operators.Len() < blockingCount {
		r.hashWaitTicks = 0
	}
}

func (r *Releaser) blockReplica(reason string) {
	if !r.isBlocked {
		r.isBlocked = true
		//guard:effect I10 TestBlockIsStoredWithoutACertificate
		r.saveState()
		r.config.Alarms.Raise(alarm.ReplicaHalted, r.config.Scope.Shard, reason)
	}
}
