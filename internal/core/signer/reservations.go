package signer

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Reservations lists the payments that the latest entries have reserved, for the rounds that were requested ahead of
// those entries. An agent can give two of its payments one tag. The coordinator and the signers then still select the
// same one, because all of them search the same sequence in the same way.
type Reservations struct{ items []reservation }

type reservation struct {
	tag     peerproto.RequestTag
	index   uint64
	payment *ledger.Payment
}

// Add takes a payment that the ledger has reported in PhaseSigning.
func (r *Reservations) Add(payment *ledger.Payment) {
	r.items = append(r.items, reservation{peerproto.GetRequestTag(payment.Evaluation.Request), payment.Evaluation.Index, payment})
}

// Reset empties the list.
func (r *Reservations) Reset() { r.items = slices.Delete(r.items, 0, len(r.items)) }

// MatchTags returns, at the position of each member of request that has a tag, its payment, or nil.
func (r *Reservations) MatchTags(request *peerproto.SignRequest) (payments [peerproto.MaxBlockSize]*ledger.Payment) {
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
