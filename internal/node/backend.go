package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"io"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/node/server"
)

// backend implements server.Backend.
type backend struct{ node *Node }

func (b backend) GetClusterTime() (int64, bool) { return b.node.set.Peers.GetClusterTime() }

func (b backend) LocateLeader(id cluster.Shard) cluster.NodeID { return b.node.set.LocateLeader(id) }

func (b backend) GetRecoveryTime(id cluster.Shard) uint64 {
	return b.node.set.GetShards()[id].GetRecoveryTime()
}

func (b backend) ListLostShards() []int { return b.node.set.ListLostShards() }

func (b backend) IsRefusingCalls() bool { return b.node.set.IsRefusingCalls() }

func (b backend) OfferCall(id cluster.Shard, call *watchdog.Call) {
	b.node.set.GetShards()[id].OfferCall(call)
}

func (b backend) GetQuorumRoundTrip() time.Duration { return b.node.set.GetQuorumRoundTrip() }

func (b backend) GetIntake() *intake.Intake { return b.node.set.Intake }

func (b backend) Submit(command intake.Command) error { return b.node.set.Submit(command) }

func (b backend) CollectReceipt(id cluster.Shard, verdict receipt.VerdictLeaf, done func(*api.Receipt, error)) {
	b.node.set.GetShards()[id].CollectReceipt(verdict, done)
}

func (b backend) Read(ctx context.Context, read server.Read) (any, error) {
	schedule := b.node.set.GetShards()[read.Shard].ReadReplica
	if read.NeedsBarrier {
		schedule = func(done func(*ledger.Ledger, error)) {
			b.node.set.GetShards()[read.Shard].ReadAfterExpiry(read.Business, read.ExpiredAt, done)
		}
	}
	return awaitRead(ctx, schedule, func(state *ledger.Ledger) (any, error) {
		result, err := state.Execute(read.Query, read.ClusterTime)
		if state.GetError() != nil { // The result may lack what could not be read. The replica restarts.
			discardResult(result, err)
			return nil, coordinator.ErrNotLeader
		}
		return result, err
	})
}

// awaitRead has schedule call read on a shard's event loop, unless ctx has ended by then. It returns at
// the end of ctx even if read is running, because read may be waiting for the disk.
func awaitRead(ctx context.Context, schedule func(func(*ledger.Ledger, error)), read func(*ledger.Ledger) (any, error)) (any, error) {
	var result any
	results := make(chan error, 1)
	stopWaiting := context.AfterFunc(ctx, func() { results <- ctx.Err() })
	schedule(func(state *ledger.Ledger, err error) {
		var value any
		if err = cmp.Or(err, ctx.Err()); err == nil {
			value, err = read(state)
		}
		if !stopWaiting() {
			discardResult(value, err)
			return
		}
		result = value
		results <- err
	})
	err := <-results
	return result, err
}

func discardResult(result any, err error) {
	if snapshot, isSnapshot := result.(io.Closer); isSnapshot && err == nil {
		_ = snapshot.Close() // Nothing was read from it.
	}
}

func (b backend) Watch(id cluster.Shard, topic ledger.Topic) <-chan struct{} {
	return b.node.set.GetShards()[id].Watch(topic)
}

func (b backend) CheckReady() error { return b.node.checkReady() }

func (b backend) IsDenied(business, wallet string, intent *api.Intent) bool {
	return b.node.reloadable.FindMatch(business, wallet, intent) != ""
}

func (b backend) GetStatus() *api.NodeStatus { return b.node.getStatus() }

func (b backend) GetManifests() *cluster.ManifestChain { return b.node.set.GetCredentials().Manifests }

func (b backend) ProposeEpoch(candidate *cluster.Candidate) (api.EpochProposalResult, error) {
	return b.node.set.ProposeEpoch(candidate)
}

func (b backend) GetIdentityKey() api.Key {
	return api.Key(b.node.set.GetCredentials().Identity.Public().(ed25519.PublicKey))
}

func (b backend) SignAuditHead(business string, head api.AuditHead) api.OperatorSignature {
	statement := api.AppendAuditStatement(nil, api.Hash(b.node.clusterID), business, head)
	signer := b.node.set.GetCredentials()
	signature := signer.Manifest.SignStatement(signer.Identity, statement)
	return api.OperatorSignature{Operator: int(b.node.id.Operator()), Signature: signature[:]}
}
