package sim

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// requestPosition identifies the requests with one tag in one entry.
type requestPosition struct {
	index uint64
	tag   peerproto.RequestTag
}

// noteAppend records which terms each index has had, on any disk.
func (m *monitor) noteAppend(id cluster.Shard, entries []disk.Entry) {
	if m.references == nil {
		return
	}
	terms := m.references[id].appendedTerms
	for _, entry := range entries {
		if !slices.Contains(terms[entry.Index], entry.Term) {
			terms[entry.Index] = append(terms[entry.Index], entry.Term)
		}
	}
}

// AwaitsRequest implements ledger.Observer.
func (*reference) AwaitsRequest(*[64]byte) bool { return true }

// HandleOutcome implements ledger.Observer. It records whether the log's answer excuses an early share without a reservation.
// A signer does not compare unapplied requests with each other, so that holds for a retry, a duplicate and a rejected copy.
func (r *reference) HandleOutcome(signature *[64]byte, outcome ledger.Outcome) {
	index := r.ledger.GetHead().Index
	position, isCopy := requestPosition{index, peerproto.RequestTag(signature[:])}, outcome.Problem != nil
	if open := outcome.Open; open != nil {
		isCopy = open.Evaluation.Index != index || open.Evaluation.Request.Signature != *signature
	} else if described := outcome.Payment; described != nil && described.Reason != nil {
		isCopy = described.Reason.Code == api.ReasonDuplicateTransaction
	}
	r.copies[position] = r.copies[position] || isCopy
}

// checkUnreservedShare takes a share whose digest no committed evaluation has. It requires that the signer's entry was
// replaced, or that the request was a copy. So no signer has predicted another digest or missed a refusal.
func (m *monitor) checkUnreservedShare(share *sentShare) {
	committed, index := m.references[share.shard], share.request.Index
	switch {
	case len(committed.appendedTerms[index]) > 1 || index > uint64(len(committed.entries)):
		m.world.coverage["early share of a replaced entry"]++
	case committed.copies[requestPosition{index, share.request.Members[share.position].Tag}]:
		m.world.coverage["early share of a copy"]++
	default:
		m.world.fail("wrong prediction: operator %d sent an early share for digest %x, which index %d of shard %d has not reserved",
			share.signer, share.reply.Digest, index, share.shard)
	}
}
