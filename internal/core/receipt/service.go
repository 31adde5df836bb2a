package receipt

import (
	"crypto/ed25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/eddsa"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

const maxQueuedJobs = 1 << 14

// ServiceConfig holds all that a Service uses.
type ServiceConfig struct {
	Self     cluster.NodeID
	Manifest *cluster.Manifest
	Identity ed25519.PrivateKey
	// Network also delivers the node's messages to itself.
	Network peers.Network
	// Notify is called when a queue stops being empty.
	Notify func()
}

// Service does the cryptography of one node's receipts. A shard seldom has more than one verdict at a
// time, so only batches that span shards fill the vector lanes. It is safe for concurrent use.
type Service struct {
	// Signings holds the roots that this node's witnesses have released.
	Signings *work.FairQueue[signing]
	// Verifications holds the signatures that would complete a receipt if they are valid.
	Verifications *work.Queue[*verification]

	config    ServiceConfig
	clusterID cluster.ID
}

// NewService returns a node's Service.
func NewService(config ServiceConfig) *Service {
	s := &Service{config: config, clusterID: config.Manifest.ComputeClusterID()}
	s.Signings = work.NewFairQueue(maxQueuedJobs, config.Notify, s.signRoots)
	s.Verifications = work.NewQueue(maxQueuedJobs, config.Notify, s.verifySignatures)
	return s
}

func (s *Service) makeStatement(shard cluster.Shard, root api.Hash, level api.ReceiptLevel) []byte {
	return s.config.Manifest.BindStatement(api.AppendReceiptStatement(make([]byte, 0, 96), api.Hash(s.clusterID), uint16(shard), root, level))
}

// signing is a reply that lacks only its signature.
type signing struct {
	to    cluster.NodeID
	shard cluster.Shard
	reply *peerproto.ReceiptReply
}

func (s *Service) signRoots(jobs []signing) {
	statements := make([][]byte, len(jobs))
	for i, job := range jobs {
		statements[i] = s.makeStatement(job.shard, job.reply.Root, job.reply.Level)
	}
	for i, signature := range eddsa.SignBatch(s.config.Identity, statements) {
		job := &jobs[i]
		job.reply.Signature = signature
		s.config.Network.Send(job.to, job.shard, job.reply)
	}
}

// verification checks the signatures of some operators on one statement.
type verification struct {
	statement  []byte
	operators  cluster.OperatorSet
	signatures signatureSet
	// finish is called on the worker, with those of operators whose signatures are invalid.
	finish func(invalid cluster.OperatorSet)
}

// signatureSet holds a signature for each operator.
type signatureSet [cluster.OperatorCount][64]byte

func (s *signatureSet) selectSignatures(operators cluster.OperatorSet) []api.OperatorSignature {
	selected := make([]api.OperatorSignature, 0, operators.Len())
	for operator := range operators.All() {
		selected = append(selected, api.OperatorSignature{Operator: int(operator), Signature: s[operator-1][:]})
	}
	return selected
}

func (s *Service) verifySignatures(jobs []*verification) {
	items := make([]zip215.Item, 0, len(jobs)*cluster.Threshold)
	for _, job := range jobs {
		for operator := range job.operators.All() {
			items = append(items, zip215.Item{
				PublicKey: s.config.Manifest.Operators[operator-1].IdentityKey, Message: job.statement, Signature: job.signatures[operator-1],
			})
		}
	}
	isValid := make([]bool, len(items))
	zip215.VerifyBatch(items, isValid)
	for _, job := range jobs {
		var invalid cluster.OperatorSet
		for operator := range job.operators.All() {
			//guard:reject I1 TestInvalidSignatureIsReplaced
			if !isValid[0] {
				invalid = invalid.With(operator)
			}
			isValid = isValid[1:]
		}
		job.finish(invalid)
	}
}
