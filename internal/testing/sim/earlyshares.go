package sim

import (
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// requestPosition identifies the requests with one tag in one entry.
type requestPosition struct {
	index uint64
	tag   peerproto.RequestTag
}

// noteAppend records which terms each index has had on any disk, and the entries' timestamps.
func (m *monitor) noteAppend(id cluster.Shard, entries []disk.Entry) {
	if m.references == nil {
		return
	}
	committed := m.references[id]
	terms := committed.appendedTerms
	for _, entry := range entries {
		if !slices.Contains(terms[entry.Index], entry.Term) {
			timestamp, _ := logformat.ReadEntryTimestamp(getCommands(entry))
			terms[entry.Index], committed.timestamps = append(terms[entry.Index], entry.Term), append(committed.timestamps, timestamp)
		}
	}
}

// findPrediction returns the evaluation of request at index that has digest, or nil. It tries the timestamp of each appended
// entry, and each committed policy version. request may be nil.
func (r *reference) findPrediction(request *logformat.Request, index uint64, digest [32]byte) *ledger.Evaluation {
	if request == nil {
		return nil
	}
	mustSucceed(r.ledger.Flush())
	store := state.NewStore(r.state, state.Environment{Manifest: r.world.credentials.manifest, Chains: r.world.newChains()}, state.NewCacheBudget(1<<20))
	b := store.LoadBusiness(request.Business)
	w := store.LoadWallet(b, request.Wallet)
	statement := logformat.SigningStatement{
		ClusterID: r.world.credentials.clusterID, Shard: r.shard, Business: request.Business, Wallet: request.Wallet, RequestID: request.RequestID,
		Intent: request.Intent, Transaction: request.Transaction, Index: index,
	}
	for _, statement.Time = range slices.Backward(append(slices.Clip(r.timestamps), r.ledger.GetHead().Time)) {
		version := &statement.PolicyVersion
		for version.Business = b.Policy.Version; version.Business > 0; version.Business-- {
			for version.Wallet = w.Policy.Version; version.Wallet > 0; version.Wallet-- {
				if digests := state.ComputeDigests(&statement, request, true); digests.Digest == digest {
					evaluation := new(ledger.Evaluation)
					evaluation.Set(w, request, &request.Intent, must(w.Chain.DerivePayload(request.Transaction)), index, statement.Time, digests)
					return evaluation
				}
			}
		}
	}
	return nil
}

// AwaitsRequest implements ledger.Observer.
func (*reference) AwaitsRequest(*[64]byte) bool { return true }

// HandleOutcome implements ledger.Observer. It records whether the log's answer excuses an early share without a reservation.
// A signer does not compare unapplied requests with each other, so that holds for a retry, a duplicate and a rejected copy.
func (r *reference) HandleOutcome(signature *[64]byte, outcome ledger.Outcome) {
	index := r.ledger.GetHead().Index
	position, isCopy := requestPosition{index, peerproto.RequestTag(signature[:])}, false
	if problem := outcome.Problem; problem != nil {
		isCopy = problem.Code == api.ProblemRequestIDConflict || problem.Code == api.ProblemTransactionRejected && problem.Reason != nil &&
			problem.Reason.Code == api.ReasonDuplicateTransaction || strings.Contains(problem.Detail, ledger.RejectedBeforeDetail)
	}
	if open := outcome.Open; open != nil {
		isCopy = open.Evaluation.Index != index || open.Evaluation.Request.Signature != *signature
	} else if described := outcome.Payment; described != nil && described.Reason != nil {
		isCopy = described.Reason.Code == api.ReasonDuplicateTransaction
	}
	r.copies[position] = r.copies[position] || isCopy
}

// checkPredictions runs at the end of every run. It requires each early share to have a committed evaluation, unless its entry
// was replaced or its request was a copy. So no signer has predicted another digest or missed a refusal.
func (m *monitor) checkPredictions() {
	if m == nil || m.references == nil {
		return
	}
	for _, share := range m.shares {
		committed, index := m.references[share.shard], share.request.Index
		switch {
		case committed.evaluations[share.reply.Digest] != nil:
		case len(committed.appendedTerms[index]) > 1 || index > uint64(len(committed.entries)):
			m.world.coverage["early share of a replaced entry"]++
		case committed.copies[requestPosition{index, share.request.Members[share.position].Tag}]:
			m.world.coverage["early share of a copy"]++
		default:
			m.world.fail("wrong prediction: operator %d sent an early share for digest %x, which index %d of shard %d has not reserved",
				share.signer, share.reply.Digest, index, share.shard)
		}
	}
}
