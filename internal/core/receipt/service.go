package receipt

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/eddsa"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

const maxQueuedJobs = 1 << 14

// ServiceConfig holds all that a Service uses.
type ServiceConfig struct {
	Self cluster.NodeID
	// GetCredentials returns the manifest under which the node signs now, with its key. It is safe for concurrent use.
	GetCredentials func() *secrets.Credentials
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

	config ServiceConfig
}

// NewService returns a node's Service.
func NewService(config ServiceConfig) *Service {
	s := &Service{config: config}
	s.Signings = work.NewFairQueue(maxQueuedJobs, config.Notify, s.signRoots)
	s.Verifications = work.NewQueue(maxQueuedJobs, config.Notify, s.verifySignatures)
	return s
}

func makeStatement(credentials *secrets.Credentials, shard cluster.Shard, root api.Hash, level api.ReceiptLevel, isAddress bool) []byte {
	statement, clusterID := make([]byte, 0, 96), api.Hash(credentials.Manifests.GetClusterID())
	if isAddress {
		return credentials.Manifest.BindStatement(api.AppendWalletsStatement(statement, clusterID, root))
	}
	return credentials.Manifest.BindStatement(api.AppendReceiptStatement(statement, clusterID, uint16(shard), root, level))
}

// signing is a reply that lacks only its signature.
type signing struct {
	to        cluster.NodeID
	shard     cluster.Shard
	reply     *peerproto.ReceiptReply
	isAddress bool
}

func (s *Service) signRoots(jobs []signing) {
	statements, credentials := make([][]byte, len(jobs)), s.config.GetCredentials()
	for i, job := range jobs {
		statements[i] = makeStatement(credentials, job.shard, job.reply.Root, job.reply.Level, job.isAddress)
	}
	for i, signature := range eddsa.SignBatch(credentials.Identity, statements) {
		job := &jobs[i]
		job.reply.Epoch, job.reply.Signature = credentials.Manifest.Epoch, signature
		s.config.Network.Send(job.to, job.shard, job.reply)
	}
}

// verification checks the signatures of some operators on one statement.
type verification struct {
	manifest   *cluster.Manifest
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
				PublicKey: job.manifest.Operators[operator-1].IdentityKey, Message: job.statement, Signature: job.signatures[operator-1],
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
