package fork

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// exchange is the state of sending and answering heads.
type exchange struct {
	// nextSignTick limits the replica to one signature in a tick.
	nextSignTick uint64
	// requestedIndex is the highest head of a peer that is collecting a certificate.
	requestedIndex uint64
	// announcedIndex is the highest head with which this replica has told all peers that it collects one.
	announcedIndex uint64
	// isAnnouncementDue says that the next Advance must sign the current head and broadcast it. isBroadcastDue
	// says that the latest signed head must be sent to all peers.
	isAnnouncementDue, isBroadcastDue bool
	// queried holds the operators that the next Advance asks for an answer.
	queried   cluster.OperatorSet
	lastQuery uint64
	// answers holds the latest query that each operator has answered.
	answers [departedIndex + 1]uint64
	// unanswered holds each node's latest query, until the replica has signed a head that can answer it.
	unanswered []query

	// heard holds the operators that have sent heads since the start. Nothing is released until all have, or
	// until the tick startDeadline.
	heard         cluster.OperatorSet
	startDeadline uint64
}

// query is a peer's request for this replica's head. index is the applied index when the query arrived, and the
// answer must carry a head at or above it.
type query struct {
	from          peers.Link
	number, index uint64
}

// restartExchange begins the wait for every operator's heads.
func (r *Releaser) restartExchange() {
	r.own.Operator, r.own.RecoveryIndex, r.own.RecoveryTime = r.config.Self, r.recoveryID.Index, r.recoveryID.Time
	r.hasStarted, r.heard, r.startDeadline = false, cluster.NewOperatorSet(r.config.Self), r.tickCount+TimeoutTicks+1
	r.isAnnouncementDue, r.queried, r.isDepartedQueried, r.hasHeardDeparted = true, cluster.AllOperators, true, false
}

func (r *Releaser) hasHeardAll() bool {
	return r.heard == cluster.AllOperators && (r.hasHeardDeparted || !r.includesDeparted)
}

// HandleConnect exchanges heads with an operator that may have missed some.
func (r *Releaser) HandleConnect(operator cluster.Operator) {
	r.isAnnouncementDue, r.queried, r.isDepartedQueried = true, r.queried.With(operator), true
}

// QueryAll starts to find the late operators before an item waits for them.
func (r *Releaser) QueryAll() { r.queried = cluster.AllOperators }

// HandleHeads takes a message from an authenticated peer, and reports whether it has compared the heads as another operator's.
func (r *Releaser) HandleHeads(from peers.Link, message *peerproto.Heads) (isCompared bool) {
	operator := from.Peer.Operator()
	//guard:reject I10 TestForkCheckNeedsThreeVerifiedHeadsOnTheLog
	if message.Head.Operator != operator {
		return false
	}
	r.followKeyEpoch()
	senderIndex, isCounted := r.locateSender(from, message)
	if !isCounted {
		return false
	}
	if operator == r.config.Self {
		r.handleHandover(message)
		return false
	}
	if r.recordHeads(&r.byOperator[senderIndex], message); senderIndex == departedIndex {
		r.hasHeardDeparted = true
	} else {
		r.heard = r.heard.With(operator)
	}
	//guard:require I10 TestForkCheckWaitsForTheOtherTwo
	if message.Answer <= r.lastQuery {
		r.recordAnswer(senderIndex, message.Answer)
	}
	if message.NeedsHeads {
		r.requestedIndex = max(r.requestedIndex, message.Head.Index)
	}
	if message.Query != 0 {
		index, _ := r.config.Log.GetComparableHead()
		r.unanswered = slices.DeleteFunc(r.unanswered, func(earlier query) bool {
			return earlier.from.Peer == from.Peer && earlier.from.KeyEpoch == from.KeyEpoch
		})
		r.unanswered = append(r.unanswered, query{from, message.Query, index})
	}
	return true
}

func (r *Releaser) tickExchange() {
	// The offset keeps a node's shards from signing in the same tick.
	if (r.tickCount+uint64(r.config.Scope.Shard))%announceTicks == 0 {
		r.isAnnouncementDue, r.requestedIndex = true, 0
		r.renewOldCertificate()
	}
	if r.tickCount%retryTicks != 0 {
		return
	}
	//guard:effect I10 TestLateOperatorIsAwaitedAgainAfterATimelyAnswer
	r.queried |= r.listLate(r.tickCount + TimeoutTicks - retryTicks)
	if r.tickCount < r.startDeadline {
		r.queried |= cluster.AllOperators &^ r.heard
	}
	isOverdue := len(r.notDue) > 0 && r.notDue[0].expiresAt+retryTicks <= r.tickCount+itemLifetimeTicks
	if isOverdue || r.role != roleAdmitted {
		r.queried = cluster.AllOperators
	}
	r.isDepartedQueried = r.isDepartedQueried || isOverdue || !r.hasStarted
}

// signHead signs the applied head if this replica or a peer needs a later one than the last.
func (r *Releaser) signHead() {
	isAwaited := r.own.Index < max(r.awaitedIndex, r.requestedIndex)
	if !isAwaited && !r.isAnnouncementDue && len(r.unanswered) == 0 || r.tickCount < r.nextSignTick {
		return
	}
	// A head that is not on the log is that of the operator's previous replica, and must not be retracted.
	index, hash := r.config.Log.GetComparableHead()
	if manifest := r.credentials.Manifest; (index > r.own.Index || index > 0 && r.own.KeyEpoch < manifest.Epoch) && r.own.relation == relationOnLog {
		r.own.Index, r.own.Hash, r.nextSignTick = index, hash, r.tickCount+1
		scope := &r.config.Scope
		r.own.KeyEpoch = manifest.Epoch
		r.own.Signature = manifest.SignStatement(r.credentials.Identity, r.own.AppendStatement(nil, scope.Cluster, scope.Shard))
		r.isBroadcastDue = isAwaited
	}
	r.isBroadcastDue, r.isAnnouncementDue = r.isBroadcastDue || r.isAnnouncementDue, false
}

func (r *Releaser) newMessage() *peerproto.Heads {
	return &peerproto.Heads{Head: r.own.SignedHead, Certificate: r.certificate, NeedsHeads: r.needsCertificate()}
}

func (r *Releaser) sendHeads() {
	// Peers learn that a certificate is needed from the first head that is sent for it.
	if r.needsCertificate() && r.announcedIndex < r.own.Index && r.awaitedIndex <= r.own.Index {
		r.isBroadcastDue = true
	}
	r.isDepartedQueried = r.isDepartedQueried && r.includesDeparted
	if !r.hasDueQueries() && len(r.unanswered) == 0 {
		return
	}
	if r.representsOperator() {
		r.sendQueries()
		r.sendAnswers()
	} else {
		r.sendHandover()
		r.unanswered = nil
	}
	r.isBroadcastDue, r.queried, r.isDepartedQueried = false, 0, false
}

func (r *Releaser) hasDueQueries() bool {
	return r.isBroadcastDue || r.queried != 0 || r.isDepartedQueried
}

func (r *Releaser) sendQueries() {
	if !r.hasDueQueries() {
		return
	}
	if r.lastQuery++; r.isBroadcastDue && r.needsCertificate() {
		r.announcedIndex = r.own.Index
	}
	if r.isDepartedQueried {
		message := r.newMessage()
		message.Query = r.lastQuery
		r.config.Host.SendToDeparted(message)
	}
	for _, node := range r.config.Host.ListPeerNodes() {
		if isQueried := r.queried.Contains(node.Operator()); node.Operator() != r.config.Self && (isQueried || r.isBroadcastDue) {
			message := r.newMessage()
			if isQueried {
				deadline := &r.answerDeadlines[node.Operator()-1]
				message.Query, *deadline = r.lastQuery, cmp.Or(*deadline, r.tickCount+TimeoutTicks+1)
			}
			r.config.Network.Send(node, r.config.Scope.Shard, message)
		}
	}
}

func (r *Releaser) sendAnswers() {
	r.unanswered = slices.DeleteFunc(r.unanswered, func(received query) bool {
		//guard:reject I10 TestAnswerCarriesTheCurrentHead
		if r.own.Index < received.index && r.own.relation == relationOnLog {
			return false
		}
		message := r.newMessage()
		message.Answer = received.number
		if from := received.from; r.credentials.Manifests.HasDeparted(from.Peer.Operator(), from.KeyEpoch) {
			r.config.Host.SendToDeparted(message)
		} else {
			r.config.Network.Send(from.Peer, r.config.Scope.Shard, message)
		}
		return true
	})
}
