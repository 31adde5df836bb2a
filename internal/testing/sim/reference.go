package sim

import (
	"cmp"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// reference is one shard's committed log, and a ledger that applies each entry as soon as any replica
// has. It never restarts, so comparing with it also tests what replicas restore from their disks.
type reference struct {
	world   *world
	shard   cluster.Shard
	entries []disk.Entry
	// changeCount is the number of membership changes in entries.
	changeCount int
	state       disk.State
	ledger      *ledger.Ledger

	evaluations map[[32]byte]*trackedEvaluation
	seals       map[logformat.PaymentID]*logformat.Seal
	// sealHeads holds the hash after each seal's entry, and newSeals the seals of the entry being applied.
	sealHeads map[logformat.PaymentID][32]byte
	newSeals  []logformat.PaymentID
	batches   map[logformat.KeyBatchID]*ledger.KeyBatch
	// sharings holds each batch with its dealings as it was when it became final, because the ledger removes them.
	sharings map[logformat.KeyBatchID]*ledger.KeyBatch
	seeds    [cluster.OperatorCount]map[logformat.KeyBatchID]*mask.Seeds
	// appendedTerms and timestamps are set by noteAppend, and copies by HandleOutcome.
	timestamps    []int64
	appendedTerms map[uint64][]uint64
	copies        map[requestPosition]bool
	// firstIndexes holds the index of each payment's first evaluation.
	firstIndexes map[logformat.PaymentID]uint64
	// predictions caches findPrediction by digest.
	predictions map[[32]byte]*prediction
	// directReplies holds the shares that honest signers have sent in direct rounds, committed or not.
	directReplies map[signerPart]*peerproto.MemberReply
	pinTracker
}

func newReference(w *world, id cluster.Shard) *reference {
	r := &reference{
		world: w, shard: id, state: memorydisk.New().State(), evaluations: map[[32]byte]*trackedEvaluation{},
		seals: map[logformat.PaymentID]*logformat.Seal{}, sealHeads: map[logformat.PaymentID][32]byte{}, batches: map[logformat.KeyBatchID]*ledger.KeyBatch{},
	}
	r.sharings, r.appendedTerms, r.copies = map[logformat.KeyBatchID]*ledger.KeyBatch{}, map[uint64][]uint64{}, map[requestPosition]bool{}
	r.firstIndexes, r.predictions, r.directReplies = map[logformat.PaymentID]uint64{}, map[[32]byte]*prediction{}, map[signerPart]*peerproto.MemberReply{}
	r.pins, r.pinsByMember = map[logformat.PaymentID]*trackedPin{}, map[roundMember]*trackedPin{}
	for i, file := range w.credentials.secrets {
		r.seeds[i] = map[logformat.KeyBatchID]*mask.Seeds{0: file.Seeds}
	}
	r.ledger = must(ledger.Open(ledger.Config{
		Manifest: w.credentials.manifest, Shard: id, State: r.state, Chains: w.newChains(), Observer: r,
		CacheBudget: state.NewCacheBudget(1 << 20),
	}))
	return r
}

func (r *reference) apply(entry disk.Entry) {
	if entry.Index != uint64(len(r.entries))+1 {
		r.world.fail("a replica of shard %d applied index %d, but none has applied index %d", r.shard, entry.Index, len(r.entries)+1)
	}
	r.entries = append(r.entries, entry)
	r.checkLeaderWaits(getCommands(entry), entry.Type != 0 && r.isMembershipStable())
	if entry.Type != 0 {
		r.changeCount++
	}
	epoch := r.ledger.GetManifest().Epoch
	r.commands, _ = new(logformat.CommandDecoder).DecodeCommands(getCommands(entry))
	mustSucceed(r.ledger.Apply(entry.Index, getCommands(entry)))
	r.finishPins(epoch)
	for _, id := range r.newSeals {
		r.sealHeads[id] = r.ledger.GetHead().Hash
	}
	r.newSeals = nil
	r.sampleImport()
}

// getCommands returns nil for Raft's own entries and for membership changes.
func getCommands(entry disk.Entry) []byte {
	if entry.Type != 0 || len(entry.Data) == 0 {
		return nil
	}
	return entry.Data
}

// isMembershipStable reports whether every joint configuration has been left. After the first entry,
// membership changes come in pairs, but for one in each key epoch.
func (r *reference) isMembershipStable() bool {
	return (r.changeCount+int(r.ledger.GetManifest().Epoch))%2 == 1
}

// findLastMatch returns the index up to which log holds the committed entries.
func (r *reference) findLastMatch(log disk.Log) uint64 {
	index := must(log.Load()).BaseIndex
	for _, entry := range readEntries(log, index, uint64(len(r.entries))) {
		if entry.Term == r.entries[entry.Index-1].Term {
			index = entry.Index
		}
	}
	return index
}

func (r *reference) getKeys(id logformat.KeyBatchID) *ledger.KeyBatch {
	return must(r.ledger.GetKeyBatch(id))
}

// findKey returns the sharing that a round names for the wallet key at origin.
func (r *reference) findKey(origin state.KeyRef, name logformat.KeyBatchID) dkg.SourceKey {
	batch, index := r.sharings[cmp.Or(name, origin.Batch)], origin.Index
	for _, member := range batch.Members {
		if member.Origin == origin.Batch {
			break
		}
		index += member.KeyCount
	}
	return dkg.SourceKey{Batch: batch.Batch, Dealings: batch.Dealings, Index: index}
}

// openSeeds returns operator's seeds of a seed batch, or of its first key file for the ID zero.
func (r *reference) openSeeds(operator cluster.Operator, id logformat.KeyBatchID) *mask.Seeds {
	if r.seeds[operator-1][id] == nil {
		batch := r.sharings[id]
		file := r.world.credentials.keyFiles[operator-1].FindByEncryptionKey(batch.Batch.Recipients[operator-1])
		shares := must(dkg.OpenShares(batch.Batch, batch.Dealings, operator, file.DecryptionKey))
		r.seeds[operator-1][id] = must(mask.NewSeeds(operator, dkg.DeriveSeeds(batch.Batch, operator, shares)))
	}
	return r.seeds[operator-1][id]
}

// isSettled reports whether no payment is open, and all of operators have confirmed every key batch that still takes messages.
func (r *reference) isSettled(operators cluster.OperatorSet) bool {
	for _, batch := range r.batches {
		if operators&^batch.Confirmed != 0 && !batch.IsRemoved && batch.KeyEpoch == r.ledger.GetManifest().Epoch {
			return false
		}
	}
	return len(r.ledger.ListOpenPayments()) == 0
}

func (r *reference) encodeState() []byte {
	mustSucceed(r.ledger.Flush())
	return encodeState(r.state)
}

func encodeState(state disk.Reader) (stream []byte) {
	mustSucceed(state.Scan(nil, nil, false, func(key, value []byte) bool {
		stream = codec.AppendBytes(codec.AppendBytes(stream, key), value)
		return true
	}))
	return stream
}

// HandlePayment implements ledger.Observer.
func (r *reference) HandlePayment(payment *ledger.Payment) {
	evaluation := payment.Evaluation
	if r.evaluations[evaluation.Digest] == nil {
		r.evaluations[evaluation.Digest] = &trackedEvaluation{Evaluation: evaluation, payment: payment.ID}
	}
	r.firstIndexes[payment.ID] = cmp.Or(r.firstIndexes[payment.ID], evaluation.Index)
	if payment.Pin != nil {
		r.trackPin(payment)
	}
	pin := r.pins[payment.ID]
	if pin != nil {
		r.updatePin(pin, payment)
	}
	if payment.Phase != record.PhaseSealed {
		return
	}
	r.seals[payment.ID], r.newSeals = payment.Seal, append(r.newSeals, payment.ID)
	if pin == nil || pin.voidSignerCount > cluster.Threshold {
		r.checkSealedPolicy(payment)
	}
}

// checkSealedPolicy requires a seal or a pin to be under a policy version that no edit had replaced, by what clients
// were told before it was committed (I5).
func (r *reference) checkSealedPolicy(payment *ledger.Payment) {
	r.world.checkRestrictions(payment)
	request, version := payment.Evaluation.Request, payment.Describe().PolicyVersion
	if now := r.ledger.GetHead().Time; request.ValidUntil != 0 && now >= request.ValidUntil {
		r.world.fail("late seal: payment %q was sealed at %d, and its bytes were valid until %d", request.RequestID, now, request.ValidUntil)
	}
	for _, paying := range r.world.wallets {
		if paying.name == request.Wallet && (version.Wallet < paying.policy.Version || version.Business < paying.business.policy.Version) {
			r.world.fail("stale seal: payment %q was sealed under policy version %d/%d after version %d/%d was acknowledged",
				request.RequestID, version.Business, version.Wallet, paying.business.policy.Version, paying.policy.Version)
		}
	}
}

// HandleKeyBatch implements ledger.Observer.
func (r *reference) HandleKeyBatch(batch *ledger.KeyBatch) {
	if r.batches[batch.ID] = batch; batch.IsFinal() && r.sharings[batch.ID] == nil {
		r.sharings[batch.ID] = r.getKeys(batch.ID)
	}
	for operator := range cluster.AllOperators.All() {
		if repair := batch.GetRepair(operator); repair != nil && repair.IsComplete() && batch.Confirmed.Contains(operator) {
			r.world.coverage["share repaired"]++
		}
	}
}

func (*reference) HandleEvent(string)                    {}
func (*reference) HandleTopic(ledger.Topic)              {}
func (*reference) HandleCheckpoint(logformat.Checkpoint) {}
