package servertest

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// WithholdReceipts makes the collection of every later receipt fail, as it does without a quorum.
func (c *Cluster) WithholdReceipts() { c.shard.withholdsReceipts.Store(true) }

// CollectReceipt implements server.Backend. The tree has one leaf.
func (n *Node) CollectReceipt(id cluster.Shard, verdict receipt.VerdictLeaf, done func(*api.Receipt, error)) {
	done(n.signReceipt(id, verdict))
}

func (n *Node) signReceipt(id cluster.Shard, verdict receipt.VerdictLeaf) (*api.Receipt, error) {
	s := n.cluster.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leaf, found, err := s.ledger.LookUpVerdict(&verdict.Key)
	if recovery := receipt.NewRecoveryLeaf(n.RecoveryTime.Load()); verdict.Leaf == recovery.Leaf {
		leaf, found = recovery.Leaf, true
	}
	epoch, statement := n.Epoch.Load(), api.AppendReceiptStatement(nil, n.cluster.ID, uint16(id), leaf, api.LevelCleared)
	if verdict.Key.IsAddress() {
		leaf, found = s.ledger.LookUpAddress(&verdict.Key, n.GetManifests())
		statement = api.AppendWalletsStatement(nil, n.cluster.ID, leaf)
	}
	if mustSucceed(err); !found || leaf != verdict.Leaf || s.withholdsReceipts.Load() {
		return nil, receipt.ErrUnavailable
	}
	return &api.Receipt{Epoch: epoch.Manifest.Epoch, Level: api.LevelCleared, Signatures: epoch.SignStatement(statement, signers.ListNumbers()...)}, nil
}

// GetRecoveryTime implements server.Backend.
func (n *Node) GetRecoveryTime(cluster.Shard) uint64 { return n.RecoveryTime.Load() }

// ListLostShards implements server.Backend.
func (*Node) ListLostShards() []int { return nil }
