package record

import (
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// NewReconciliationChange sorts the payments, so that admins who list them in different orders agree.
func NewReconciliationChange(businessID string, r *api.Reconciliation) *Change {
	content := codec.AppendBool(codec.AppendBool(slices.Clone(r.Previous[:]), r.HasMore), r.CountsOnlyListed)
	content = codec.AppendUvarints(content, r.PolicyVersion, uint64(len(r.Payments)))
	for _, p := range slices.SortedFunc(slices.Values(r.Payments), api.CompareLostPayments) {
		content = codec.AppendAddress(codec.AppendBytes(codec.AppendBytes(content, p.Wallet), p.RequestID), p.Payee)
		content = codec.AppendBytes(codec.AppendUvarints(content, uint64(p.Amount), p.Fee), p.TransactionID)
	}
	return NewChange(api.ChangeReconciliation, businessID, "", content)
}

func readReconciliation(d *codec.Decoder) *api.Reconciliation {
	const minPaymentSize = 24
	r := new(api.Reconciliation)
	d.ReadFixed(r.Previous[:])
	r.HasMore, r.CountsOnlyListed, r.PolicyVersion = d.ReadBool(), d.ReadBool(), d.ReadUvarint()
	r.Payments = make([]api.LostPayment, d.ReadCount(minPaymentSize))
	for i := range r.Payments {
		r.Payments[i] = api.LostPayment{
			Wallet: d.ReadString(), RequestID: d.ReadString(), Payee: d.ReadAddress(),
			Amount: api.Amount(d.ReadUvarint()), Fee: d.ReadUvarint(), TransactionID: d.ReadBytes(),
		}
	}
	return r
}

// IsLost reports whether r only consumes the request ID of another log's payment. It then has no agent, description or
// transaction, and its wallet may not exist.
func (r *Payment) IsLost() bool { return len(r.CompactTransaction) == 0 && r.HasUnknownOutcome() }

// Cost is what payments count against the caps.
type Cost struct{ Amount, Fee uint64 }

// Add saturates.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.Amount + min(other.Amount, math.MaxUint64-c.Amount), c.Fee + min(other.Fee, math.MaxUint64-c.Fee)}
}

// Subtract stops at zero.
func (c Cost) Subtract(other Cost) Cost {
	return Cost{c.Amount - min(other.Amount, c.Amount), c.Fee - min(other.Fee, c.Fee)}
}

// LostRequest is what recoveries and reconciliations have shown of one request ID's payments in other logs.
type LostRequest struct {
	// Open is the cost of the payment that a recovery ended. Dropped and Listed sum those of SealIDs and of TransactionIDs.
	// The three may describe the same transactions, so only the largest counts.
	Open, Dropped, Listed Cost
	// Charged is the part of that which the totals have had.
	Charged Cost
	// SealedAt is the time of the uncommitted seal that charged Open, until the next charge.
	SealedAt int64
	// OwnSealID is that of a committed seal that this log has charged and then ended.
	OwnSealID api.Hash
	SealIDs   []api.Hash
	// TransactionIDs has an empty element for a line without an ID.
	TransactionIDs []api.TransactionID
}

// ComputeUncharged returns what the totals lack.
func (r *LostRequest) ComputeUncharged() Cost {
	return Cost{max(r.Open.Amount, r.Dropped.Amount, r.Listed.Amount), max(r.Open.Fee, r.Dropped.Fee, r.Listed.Fee)}.Subtract(r.Charged)
}

// Append appends the stored form of r.
func (r *LostRequest) Append(data []byte) []byte {
	for _, cost := range [...]Cost{r.Open, r.Dropped, r.Listed, r.Charged} {
		data = codec.AppendUvarints(data, cost.Amount, cost.Fee)
	}
	data = codec.AppendUvarints(append(data, r.OwnSealID[:]...), uint64(r.SealedAt), uint64(len(r.SealIDs)))
	for _, id := range r.SealIDs {
		data = append(data, id[:]...)
	}
	for _, id := range r.TransactionIDs {
		data = codec.AppendBytes(data, id)
	}
	return data
}

func (r *LostRequest) Read(d *codec.Decoder) {
	for _, cost := range [...]*Cost{&r.Open, &r.Dropped, &r.Listed, &r.Charged} {
		*cost = Cost{d.ReadUvarint(), d.ReadUvarint()}
	}
	d.ReadFixed(r.OwnSealID[:])
	r.SealedAt = int64(d.ReadUvarint())
	r.SealIDs = make([]api.Hash, d.ReadCount(len(api.Hash{})))
	for i := range r.SealIDs {
		d.ReadFixed(r.SealIDs[i][:])
	}
	for d.Len() > 0 {
		r.TransactionIDs = append(r.TransactionIDs, slices.Clone(d.ReadAliasedBytes()))
	}
}
