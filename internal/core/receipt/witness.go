package receipt

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/merkle"
)

// These bound, for each operator, the requests that wait for the replica to apply their index.
const (
	maxWaitingKeys = 1 << 14
	applyTimeout   = time.Second
)

// Replica is a node's replica of one shard, as its Witness sees it.
type Replica interface {
	GetAppliedIndex() uint64
	// LookUpVerdicts calls done on the event loop, now or later, with the verdicts' leaves in the replica's own ledger.
	// It passes nil unless it finds all of them.
	LookUpVerdicts(keys []peerproto.VerdictKey, done func(leaves []api.Hash))
	// LookUpAddresses returns the results of ledger.LookUpAddress, or nil unless it finds all.
	LookUpAddresses(keys []peerproto.VerdictKey) []api.Hash
	// ScheduleRelease calls release on the event loop once the replica may confirm, at level, what it has
	// just looked up. It may never call release.
	ScheduleRelease(requester cluster.Operator, level api.ReceiptLevel, release func())
}

type waitingRequest struct {
	*peerproto.ReceiptRequest
	from     cluster.NodeID
	deadline time.Duration
}

// Witness answers the receipt requests of one shard. It runs on the shard's event loop.
type Witness struct {
	service *Service
	shard   cluster.Shard
	replica Replica
	waiting []waitingRequest
	// keyCounts holds the number of keys in each operator's unanswered requests.
	keyCounts [cluster.OperatorCount]int
}

// NewWitness returns the Witness of a replica.
func (s *Service) NewWitness(shard cluster.Shard, replica Replica) *Witness {
	return &Witness{service: s, shard: shard, replica: replica}
}

// HandleRequest queues a request for the next call to Process. The sender repeats one that is dropped.
func (w *Witness) HandleRequest(now time.Duration, from cluster.NodeID, request *peerproto.ReceiptRequest) {
	if keyCount := &w.keyCounts[from.Operator()-1]; *keyCount+len(request.Keys) <= maxWaitingKeys {
		*keyCount += len(request.Keys)
		w.waiting = append(w.waiting, waitingRequest{request, from, now + applyTimeout})
	}
}

// Process answers the requests whose index the replica has applied.
func (w *Witness) Process(now time.Duration) {
	w.waiting = slices.DeleteFunc(w.waiting, func(request waitingRequest) bool {
		switch {
		case request.Index <= w.replica.GetAppliedIndex() && request.Keys[0].IsAddress():
			w.finishRequest(request, w.replica.LookUpAddresses(request.Keys))
		case request.Index <= w.replica.GetAppliedIndex():
			// Only the keys come from the sender. Every leaf comes from this replica's ledger (I1).
			w.replica.LookUpVerdicts(request.Keys, func(leaves []api.Hash) { w.finishRequest(request, leaves) })
		case now < request.deadline:
			return false
		default:
			w.finishRequest(request, nil)
		}
		return true
	})
}

// finishRequest signs the root of leaves, if there are any.
func (w *Witness) finishRequest(request waitingRequest, leaves []api.Hash) {
	if w.keyCounts[request.from.Operator()-1] -= len(request.Keys); leaves != nil {
		w.signLeaves(request.from, request.Level, leaves, request.Keys[0].IsAddress())
	}
}

// ConfirmUnasked answers as if leader had asked at api.LevelApplied for leaves, which the replica has just derived.
func (w *Witness) ConfirmUnasked(leader cluster.NodeID, leaves []api.Hash) {
	w.signLeaves(leader, api.LevelApplied, leaves, false)
}

func (w *Witness) signLeaves(to cluster.NodeID, level api.ReceiptLevel, leaves []api.Hash, isAddress bool) {
	job := signing{to: to, shard: w.shard, reply: &peerproto.ReceiptReply{Root: merkle.NewTree(leaves).GetRoot(), Level: level}, isAddress: isAddress}
	w.replica.ScheduleRelease(to.Operator(), level, func() { w.service.Signings.Push(to.Operator(), job) })
}
