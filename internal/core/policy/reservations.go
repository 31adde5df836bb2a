package policy

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Reservations sums a wallet's open, unsealed payments. Its zero value is empty.
type Reservations struct {
	Total api.Amount
	// SigningCount is the number of them that are being signed; the caller maintains it.
	SigningCount int
	// Fees is the sum of their fees and rent; the caller maintains it.
	Fees uint64
	// payeeTotals is searched linearly, since few payees have a payment open at one time.
	payeeTotals []reservedTotal
	// Unlisted and Agents are the parts of Total with ScopeUnlistedCap and with ScopeAgentCaps.
	Unlisted api.Amount
	Agents   map[api.Key]api.Amount
	// These are the parts of Fees with ScopeUnlistedFees, ScopeMonthFees and ScopeAgentFees, as results of ConvertFee.
	UnlistedFees, MonthFees api.Amount
	AgentFees               map[api.Key]api.Amount
}

type reservedTotal struct {
	payee       [32]byte
	fingerprint uint32
	total       api.Amount
}

// Prefetch starts to load the first entry that Add and Remove search.
func (r *Reservations) Prefetch() { prefetch.Slice(r.payeeTotals[:min(cap(r.payeeTotals), 1)]) }

func (r *Reservations) findPayee(payee *api.Address) int {
	fingerprint := fingerprintPayee(payee)
	return slices.IndexFunc(r.payeeTotals, func(p reservedTotal) bool { return p.fingerprint == fingerprint && p.payee == payee.Bytes })
}

// Add reserves the amount of an intent that CheckLimits allowed, so the sums cannot overflow.
func (r *Reservations) Add(intent *api.Intent) {
	r.Total += intent.Amount
	if index := r.findPayee(&intent.Payee); index >= 0 {
		r.payeeTotals[index].total += intent.Amount
	} else {
		r.payeeTotals = append(r.payeeTotals, reservedTotal{intent.Payee.Bytes, fingerprintPayee(&intent.Payee), intent.Amount})
	}
}

// Remove undoes Add.
func (r *Reservations) Remove(intent *api.Intent) {
	r.Total -= intent.Amount
	index, last := r.findPayee(&intent.Payee), len(r.payeeTotals)-1
	if r.payeeTotals[index].total -= intent.Amount; r.payeeTotals[index].total == 0 {
		r.payeeTotals[index], r.payeeTotals = r.payeeTotals[last], r.payeeTotals[:last]
	}
}

// getPayeeTotal takes Usage.MergesPayees.
func (r *Reservations) getPayeeTotal(payee *api.Address, mergesPayees bool) (total api.Amount) {
	fingerprint := fingerprintPayee(payee)
	for i := range r.payeeTotals {
		if p := &r.payeeTotals[i]; p.fingerprint == fingerprint && (mergesPayees || p.payee == payee.Bytes) {
			total += p.total
		}
	}
	return total
}
