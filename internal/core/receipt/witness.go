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
	// LookUpVerdict returns the leaf of a verdict in the replica's own ledger. An error is the disk's.
	LookUpVerdict(*peerproto.VerdictKey) (leaf api.Hash, found bool, err error)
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
	// keyCounts holds the number of keys in each operator's waiting requests.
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

// Process answers the requests whose index the replica has applied. It returns only an error of the disk.
func (w *Witness) Process(now time.Duration) (err error) {
	w.waiting = slices.DeleteFunc(w.waiting, func(request waitingRequest) bool {
		if err == nil && request.Index <= w.replica.GetAppliedIndex() {
			err = w.answerRequest(request.from, request.ReceiptRequest)
		} else if now < request.deadline {
			return false
		}
		w.keyCounts[request.from.Operator()-1] -= len(request.Keys)
		return true
	})
	return err
}

// answerRequest takes only the keys from the sender. Every leaf comes from this replica's ledger (I1).
func (w *Witness) answerRequest(from cluster.NodeID, request *peerproto.ReceiptRequest) error {
	leaves := make([]api.Hash, len(request.Keys))
	for i := range request.Keys {
		leaf, found, err := w.replica.LookUpVerdict(&request.Keys[i])
		//guard:reject I1 only=found sim.TestLeaderCannotFakeFreezeAcknowledgement
		if err != nil || !found {
			return err
		}
		leaves[i] = leaf
	}
	job := signing{to: from, shard: w.shard, reply: &peerproto.ReceiptReply{Root: merkle.NewTree(leaves).GetRoot(), Level: request.Level}}
	w.replica.ScheduleRelease(from.Operator(), request.Level, func() { w.service.Signings.Push(from.Operator(), job) })
	return nil
}
