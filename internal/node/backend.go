package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/server"
)

// backend implements server.Backend: it turns the core's callbacks into blocking calls.
type backend struct{ node *Node }

func (b backend) GetClusterTime() (int64, bool) { return b.node.set.Peers.GetClusterTime() }

func (b backend) LocateLeader(id cluster.Shard) cluster.NodeID { return b.node.set.LocateLeader(id) }

func (b backend) IsIsolated() bool { return b.node.set.Peers.GetView().IsIsolated }

// GetQuorumRoundTrip accepts a longer round trip only while the shards run without delay. Otherwise the
// queues of an overload would lengthen it, that would enlarge admission's window, and so the queues.
func (b backend) GetQuorumRoundTrip() time.Duration {
	const maxIdleDelay = time.Millisecond
	accepted := time.Duration(b.node.baseRoundTrip.Load())
	own := b.node.set.Peers.GetView().GetPeer(b.node.id)
	if own == nil {
		return accepted
	}
	if latest := own.Status.QuorumRoundTrip; latest < accepted || latest > accepted && (accepted == 0 || b.node.set.GetInputDelay() < maxIdleDelay) {
		b.node.baseRoundTrip.Store(int64(latest))
	}
	return accepted
}

func (b backend) GetDiskLatency() time.Duration { return b.node.set.GetDiskLatency() }

func (b backend) CountClearingPayments(chain api.Chain) int {
	return b.node.set.Coordinators.CountClearingPayments(chain)
}

func (b backend) GetPaymentLimit(chain api.Chain) int {
	return b.node.set.GetPaymentLimit(chain)
}

// A submitWaiter receives the result of one submission.
type submitWaiter struct {
	outcome ledger.Outcome
	err     error
	done    chan struct{}
	finish  func(ledger.Outcome, error)
}

var submitWaiterPool = sync.Pool{New: func() any {
	w := &submitWaiter{done: make(chan struct{}, 1)}
	w.finish = func(outcome ledger.Outcome, err error) {
		w.outcome, w.err = outcome, err
		w.done <- struct{}{}
	}
	return w
}}

func (b backend) Submit(ctx context.Context, id cluster.Shard, request *logformat.Request, isVerified bool) (ledger.Outcome, error) {
	w := submitWaiterPool.Get().(*submitWaiter)
	if isVerified {
		b.node.set.SubmitVerified(id, request, w.finish)
	} else {
		b.node.set.Submit(id, request, w.finish)
	}
	select {
	case <-w.done:
		outcome, err := w.outcome, w.err
		w.outcome, w.err = ledger.Outcome{}, nil
		submitWaiterPool.Put(w)
		return outcome, convertError(err)
	case <-ctx.Done():
		return ledger.Outcome{}, ctx.Err() // The shard still refers to w, so it is not reused.
	}
}

func (b backend) CollectReceipt(ctx context.Context, id cluster.Shard, verdict receipt.VerdictLeaf) (*api.Receipt, error) {
	var collected *api.Receipt
	results := make(chan error, 1)
	b.node.set.GetShards()[id].CollectReceipt(verdict, func(result *api.Receipt, err error) {
		collected = result
		results <- err
	})
	select {
	case err := <-results:
		return collected, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b backend) Read(ctx context.Context, id cluster.Shard, read func(*ledger.Ledger)) error {
	return awaitRead(ctx, b.node.set.GetShards()[id].Read, read)
}

func (b backend) ReadReplica(ctx context.Context, id cluster.Shard, read func(*ledger.Ledger)) error {
	return awaitRead(ctx, b.node.set.GetShards()[id].ReadReplica, read)
}

// awaitRead has schedule call read on a shard's event loop, unless ctx has ended by then. It returns at
// the end of ctx even if read is running, because read may be waiting for the disk.
func awaitRead(ctx context.Context, schedule func(func(*ledger.Ledger, error)), read func(*ledger.Ledger)) error {
	results := make(chan error, 1)
	schedule(func(state *ledger.Ledger, err error) {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			read(state)
		}
		results <- err
	})
	select {
	case err := <-results:
		return convertError(err)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func convertError(err error) error {
	switch {
	case errors.Is(err, coordinator.ErrNotLeader):
		return server.ErrNotLeader
	case errors.Is(err, shard.ErrBadSignature):
		return server.ErrBadSignature
	}
	return err
}

func (b backend) Watch(id cluster.Shard, topic ledger.Topic) <-chan struct{} {
	return b.node.set.GetShards()[id].Watch(topic)
}

func (b backend) CheckReady() error { return b.node.checkReady() }

func (b backend) IsDenied(business, wallet string, intent *api.Intent) bool {
	return b.node.denyRules.FindMatch(business, wallet, intent) != ""
}

func (b backend) GetStatus() *api.NodeStatus { return b.node.getStatus() }

func (b backend) ListSuccessors() [][]byte { return b.node.manifests.Encode().Successors }

func (b backend) SignAuditHead(business string, head api.AuditHead) api.OperatorSignature {
	statement := api.AppendAuditStatement(nil, api.Hash(b.node.clusterID), business, head)
	signature := b.node.manifest.SignStatement(b.node.keys.Identity, statement)
	return api.OperatorSignature{Operator: int(b.node.id.Operator()), Signature: signature[:]}
}
