package servertest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// signers deal every key and sign every payment.
var signers = cluster.NewOperatorSet(1, 2, 3)

// shard drives a ledger synchronously, and plays all operators. It uses no mask.
type shard struct {
	manifest  *cluster.Manifest
	clusterID cluster.ID
	keys      [cluster.OperatorCount]*keyfile.Keys

	corruptsRecords, withholdsReceipts atomic.Bool

	mutex    sync.Mutex
	ledger   *ledger.Ledger
	entries  [][]byte
	watchers map[ledger.Topic]chan struct{}
	// outcome and newBatches collect what the ledger reports during one submit.
	outcome    ledger.Outcome
	newBatches []*ledger.KeyBatch
}

func newShard(platformKey [32]byte) *shard {
	s := &shard{watchers: make(map[ledger.Topic]chan struct{}), manifest: &cluster.Manifest{
		Version: cluster.ManifestVersion, ShardCount: 1, PlatformKeys: [][32]byte{platformKey}, Base: cluster.NewDefaultBaseSettings(),
	}}
	for operator := range cluster.AllOperators.All() {
		s.keys[operator-1] = must(keyfile.Generate(rand.Reader, operator))
		s.manifest.Operators[operator-1] = s.keys[operator-1].DerivePublicKeys(fmt.Sprint("operator ", operator))
	}
	s.clusterID = s.manifest.ComputeClusterID()
	s.openLedger()
	return s
}

func (s *shard) openLedger() {
	s.ledger = must(ledger.Open(ledger.Config{
		CacheBudget: state.NewCacheBudget(32 << 20),
		Manifest:    s.manifest, State: memorydisk.New().State(), Observer: s,
		Chains: map[api.Chain]chain.Chain{api.ChainSolana: solana.New()},
	}))
}

func (s *shard) submit(_ context.Context, request *logformat.Request) (ledger.Outcome, error) {
	if !request.IsAuthentic(s.clusterID) {
		return ledger.Outcome{}, intake.ErrBadSignature
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outcome, isDone, err := s.ledger.Precheck(request, time.Now().UnixMilli()); isDone || err != nil {
		return outcome, err
	}
	s.apply(logformat.AppendRequest(nil, request)) // CorruptRecords needs a form that entry version 2 has.
	if request.Kind != logformat.PutPayment {
		// A real commit outlasts a timestamp's resolution. Otherwise the caller's next equal call would be a replay.
		time.Sleep(time.Millisecond)
	}
	switch {
	case s.outcome.Open != nil:
		s.sign(s.outcome.Open)
	case s.outcome.AwaitsKeys:
		for _, batch := range s.newBatches {
			s.generateKeys(batch)
		}
		s.newBatches = nil
	default:
		return s.outcome, nil
	}
	outcome, _, err := s.ledger.Precheck(request, time.Now().UnixMilli())
	return outcome, err
}

func (s *shard) apply(commands []byte) {
	entry := logformat.EncodeEntry(time.Now().UnixMilli(), commands)
	s.entries = append(s.entries, entry)
	s.applyEntry(entry)
}

func (s *shard) applyEntry(entry []byte) {
	if s.corruptsRecords.Load() {
		entry[0] = byte(logformat.EntryVersion2)
	}
	mustSucceed(s.ledger.Apply(s.ledger.GetHead().Index+1, entry))
}

func (s *shard) generateKeys(batch *ledger.KeyBatch) {
	send := func(operator cluster.Operator, kind logformat.KeyMessageKind, data []byte) {
		s.apply(logformat.AppendKeyMessage(nil, batch.SignMessage(s.ledger.GetManifest(), 0, s.keys[operator-1].Identity, operator, kind, data)))
	}
	for operator := range signers.All() {
		send(operator, logformat.KeyDealing, must(dkg.Deal(rand.Reader, batch.Batch, operator)))
	}
	batch = must(s.ledger.GetKeyBatch(batch.ID))
	for operator := range signers.All() {
		send(operator, logformat.KeyConfirmation, nil)
	}
}

func (s *shard) sign(payment *ledger.Payment) {
	evaluation := payment.Evaluation
	batch := must(s.ledger.GetKeyBatch(evaluation.Key.Batch))
	nonces := make([]frost.Nonce, cluster.Threshold)
	mustSucceed(frost.GenerateNonces(rand.Reader, evaluation.Digest, nonces))
	var tasks []frost.Task
	for operator := range signers.All() {
		shares := must(dkg.OpenShares(batch.Batch, batch.Dealings, operator, s.keys[operator-1].DecryptionKey))
		tasks = append(tasks, frost.Task{
			Signer: operator, Signers: signers, Nonce: &nonces[signers.Rank(operator)],
			Commitments: [...]frost.Commitment{nonces[0].Commitment(), nonces[1].Commitment(), nonces[2].Commitment()},
			KeyShare:    shares[evaluation.Key.Index], PublicKey: evaluation.Address.Bytes, Message: evaluation.Payload,
		})
	}
	frost.Sign(tasks)
	seal := logformat.Seal{Payment: payment.ID, Digest: evaluation.Digest, Signers: signers, R: tasks[0].R[:]}
	for _, task := range tasks {
		mustSucceed(task.Err)
		seal.Masked = must(group.Ed25519.Add(seal.Masked, task.Share))
	}
	signature := append(seal.R, seal.Masked[:]...)
	if s.corruptsRecords.Load() {
		signature[len(seal.R)]++
	}
	// Corrupt records need an entry version that has no blocks.
	s.apply(logformat.AppendRecord(logformat.AppendSeal(nil, seal), logformat.NewRecord(&seal, signature)))
	// The digests of that version, under which CorruptRecords replays the entries, do not cover the request.
	last := &s.entries[len(s.entries)-1]
	*last = bytes.Replace(*last, evaluation.Digest[:], evaluation.StatementDigest[:], 1)
}

func (s *shard) read(read func(*ledger.Ledger)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	read(s.ledger)
}

func (s *shard) watch(topic ledger.Topic) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watchers[topic] == nil {
		s.watchers[topic] = make(chan struct{})
	}
	return s.watchers[topic]
}

func (s *shard) wakeWatchers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for topic := range s.watchers {
		s.wakeTopic(topic)
	}
}

func (s *shard) wakeTopic(topic ledger.Topic) {
	if channel := s.watchers[topic]; channel != nil {
		close(channel)
		delete(s.watchers, topic)
	}
}

// The methods below implement ledger.Observer.

func (s *shard) AwaitsRequest(*[64]byte) bool { return true }

func (s *shard) HandleOutcome(_ *[64]byte, outcome ledger.Outcome) { s.outcome = outcome }

func (s *shard) HandlePayment(payment *ledger.Payment) { s.wakeTopic(payment.GetTopic()) }

func (s *shard) HandleKeyBatch(batch *ledger.KeyBatch) {
	if len(batch.Dealings) == 0 {
		s.newBatches = append(s.newBatches, batch)
	}
}

func (s *shard) HandleEvent(business string) { s.wakeTopic(ledger.Topic{Business: business}) }

func (s *shard) HandleTopic(topic ledger.Topic) { s.wakeTopic(topic) }

func (s *shard) HandleCheckpoint(logformat.Checkpoint) {}
