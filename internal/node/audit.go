package node

import (
	"context"
	"crypto/ed25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/ledger"
)

func (b backend) ReadReplica(ctx context.Context, id cluster.Shard, read func(*ledger.Ledger)) error {
	results := make(chan error, 1)
	b.node.set.GetShards()[id].ReadReplica(func(state *ledger.Ledger) {
		if state == nil {
			results <- api.NewProblem(api.ProblemUnavailable, "node %s has no caught-up replica of shard %d", b.node.id, id)
			return
		}
		read(state)
		results <- nil
	})
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b backend) SignAuditHead(business string, head api.AuditHead) api.OperatorSignature {
	statement := api.AppendAuditStatement(nil, api.Hash(b.node.clusterID), business, head)
	return api.OperatorSignature{Operator: int(b.node.id.Operator()), Signature: ed25519.Sign(b.node.keys.Identity, statement)}
}
