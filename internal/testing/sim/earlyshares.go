package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// requestPosition identifies the requests with one tag in one entry.
type requestPosition struct {
	index uint64
	tag   peerproto.RequestTag
}

// signerClocks holds the Unix milliseconds that a signer compares with an evaluation's time, and with an agent's expiry.
type signerClocks struct{ wallTime, confirmedTime int64 }

func (p *process) readClocks() signerClocks {
	return signerClocks{p.GetWallTime(), p.set.Peers.GetConfirmedTime()}
}

// prediction is an evaluation that is not committed.
type prediction struct {
	*ledger.Evaluation
	// agentExpiry is math.MaxInt64 if the wallet's policy has changed since the predicted version.
	agentExpiry int64
}

// noteAppend records which terms each index has had on any disk, and the entries' timestamps.
func (m *monitor) noteAppend(n *node, id cluster.Shard, entries []disk.Entry) {
	if m.references == nil {
		return
	}
	committed := m.references[id]
	terms := committed.appendedTerms
	for _, entry := range entries {
		if !slices.Contains(terms[entry.Index], entry.Term) {
			timestamp, _ := logformat.ReadEntryTimestamp(getCommands(entry))
			terms[entry.Index], committed.timestamps = append(terms[entry.Index], entry.Term), append(committed.timestamps, timestamp)
			m.checkOwnVoidSignatures(n, committed, entry)
		}
	}
}

// findPrediction returns the evaluation of request at index that has digest, or nil. It tries the timestamp of each appended
// entry, and each committed policy version. request may be nil.
func (r *reference) findPrediction(request *logformat.Request, index uint64, digest [32]byte) *prediction {
	if request == nil {
		return nil
	}
	if cached := r.predictions[digest]; cached != nil && cached.Index == index && cached.Request == request {
		return cached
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
					predicted := &prediction{new(ledger.Evaluation), math.MaxInt64}
					if version.Wallet == w.Policy.Version {
						predicted.agentExpiry = w.Policy.GetAgentExpiry(request.Key)
					}
					predicted.Set(w, request, &request.Intent, must(w.Chain.DerivePayload(request.Transaction)), index, statement.Time, digests)
					r.predictions[digest] = predicted
					return predicted
				}
			}
		}
	}
	return nil
}

// checkPredictedShare repeats the checks of a signer that need no ledger, because the entry may never be committed. The signer has read
// its clocks between the request's delivery and the reply, so a time is wrong only if it is wrong at both.
func (m *monitor) checkPredictedShare(signer cluster.Operator, predicted *prediction, delivered, sent signerClocks) {
	m.checkAuthentic(signer, &trackedEvaluation{Evaluation: predicted.Evaluation})
	request, maxSkew := predicted.Request, api.MaxClockSkew.Milliseconds()
	var defect string
	switch {
	case max(request.Timestamp-predicted.Time, predicted.Time-request.Timestamp) > maxSkew:
		defect = "the request's timestamp is far from that time"
	case predicted.agentExpiry <= max(predicted.Time, min(delivered.confirmedTime, sent.confirmedTime)):
		defect = "the agent has expired"
	case max(delivered.wallTime, sent.wallTime) < predicted.Time-maxSkew, min(delivered.wallTime, sent.wallTime) > predicted.Time+ledger.SigningTimeout+maxSkew:
		defect = "the signer's clock is far from that time"
	default:
		return
	}
	m.world.fail("operator %d sent an early share for payment %q, evaluated at %d, although %s", signer, request.RequestID, predicted.Time, defect)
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
		// A request that the caps refused just before midnight fits them in a retry just after it.
		now, decidedAt := r.ledger.GetHead().Time, described.DecidedAt.UnixMilli()
		isCopy = described.Reason.Code == api.ReasonDuplicateTransaction ||
			now-decidedAt < time.Second.Milliseconds() && policy.FormatDay(decidedAt) != policy.FormatDay(now)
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
