package signer

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Reservations lists the payments that the latest entries have reserved, for the rounds that were requested ahead of
// those entries. An agent can give two of its payments one tag. The coordinator and the signers then still select the
// same one, because all of them search the same sequence in the same way.
type Reservations[P ledger.Payment | ledger.Prediction] struct{ items []reservation[P] }

type reservation[P any] struct {
	tag     peerproto.RequestTag
	index   uint64
	payment *P
}

// Add takes a payment that the ledger has reported in PhaseSigning, or has predicted, with its evaluation.
func (r *Reservations[P]) Add(evaluation *ledger.Evaluation, payment *P) {
	r.items = append(r.items, reservation[P]{peerproto.GetRequestTag(evaluation.Request), evaluation.Index, payment})
}

// Reset empties the list.
func (r *Reservations[P]) Reset() { r.items = slices.Delete(r.items, 0, len(r.items)) }

// MatchTags returns, at the position of each member of request that has a tag, its payment, or nil.
func (r *Reservations[P]) MatchTags(request *peerproto.SignRequest) (payments [peerproto.MaxBlockSize]*P) {
	// The members are in the order of the entry, so each search starts after the previous match.
	next := 0
	for position, member := range request.Members {
		for tryCount := 0; member.Payment == 0 && payments[position] == nil && tryCount < len(r.items); tryCount++ {
			if item := &r.items[next]; item.tag == member.Tag && item.index == request.Index {
				payments[position] = item.payment
			}
			if next++; next == len(r.items) {
				next = 0
			}
		}
	}
	return payments
}
