package record

import (
	"bytes"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// NewReconciliationChange sorts the payments, so that admins who list them in different orders agree.
func NewReconciliationChange(businessID string, r *api.Reconciliation) *Change {
	content := codec.AppendBool(codec.AppendBool(slices.Clone(r.Previous[:]), r.HasMore), r.CountsOnlyListed)
	content = codec.AppendUvarints(content, r.PolicyVersion, uint64(len(r.Payments)))
	for _, p := range slices.SortedFunc(slices.Values(r.Payments), api.CompareLostPayments) {
		content = AppendLine(content, &p)
	}
	if r.WalletEditCount != 0 || r.UnreconciledHash != nil {
		content = codec.AppendUvarints(content, r.WalletEditCount)
	}
	if r.UnreconciledHash != nil {
		content = append(content, r.UnreconciledHash[:]...)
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
		r.Payments[i] = ReadLine(d)
	}
	if d.Len() > 0 {
		r.WalletEditCount = d.ReadUvarint()
	}
	if d.Len() > 0 {
		r.UnreconciledHash = new(api.Hash)
		d.ReadFixed(r.UnreconciledHash[:])
	}
	return r
}

// IsLost reports whether r only consumes the request ID of another log's payment. It then has no description or
// transaction, its agent may be zero, and its wallet may not exist.
func (r *Payment) IsLost() bool { return len(r.CompactTransaction) == 0 && r.HasUnknownOutcome() }

// Cost is what payments count against the caps.
type Cost struct{ Amount, Fee uint64 }

// GetLineCost returns the amount and the fee of line.
func GetLineCost(line *api.LostPayment) Cost { return Cost{uint64(line.Amount), line.Fee} }

// Add saturates.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.Amount + min(other.Amount, math.MaxUint64-c.Amount), c.Fee + min(other.Fee, math.MaxUint64-c.Fee)}
}

// Subtract stops at zero.
func (c Cost) Subtract(other Cost) Cost {
	return Cost{c.Amount - min(other.Amount, c.Amount), c.Fee - min(other.Fee, c.Fee)}
}

// Max returns the larger amount and the larger fee.
func (c Cost) Max(other Cost) Cost { return Cost{max(c.Amount, other.Amount), max(c.Fee, other.Fee)} }

// LostRequest is what recoveries and reconciliations have shown of one request ID's payments in other logs.
type LostRequest struct {
	// Open is the cost of the payment that a recovery ended, and Dropped sums those of SealIDs. Both may describe the
	// same transactions as Listed, so only the largest of the three counts, unless their payloads differ.
	Open, Dropped Cost
	// Charged is the part of that which the totals have had.
	Charged Cost
	// Overflow sums the lines for which Listed had no capacity.
	Overflow Cost
	// SealedAt is the time of the uncommitted seal that charged Open, until the next charge.
	SealedAt int64
	// SealCharge has the payee, agent, scope and wallet version of that seal. It is nil without SealedAt, and before rule.MovedSeals.
	SealCharge *Charge
	// OwnSealID is that of a committed seal that this log has charged and then ended.
	OwnSealID api.Hash
	SealIDs   []api.Hash
	// SealPayloadHashes holds the payload hashes of SealIDs. It lacks those from before rule.ListedPayloads.
	SealPayloadHashes []api.Hash
	// Charges holds the parts of Charged that a lowered line can refund.
	Charges []Charge
	Listed  []ListedTransaction
}

// Charge is one addition to the totals of a wallet and its business.
type Charge struct {
	Cost
	Payee api.Address
	Time  int64
	// HasPayeeTotal is that of policy.Spending.Refund.
	HasPayeeTotal bool
	Scope         policy.Scope
	Agent         api.Key
	// IsBusinessOnly says that the wallet did not exist.
	IsBusinessOnly bool
	// The rotations after WalletVersion of the wallet's policy pass the charge on. It is zero before rule.RotationOverlap.
	WalletVersion uint64
	// PayeeClass is that of its line. IsProvisional says that LostChargeSums.Provisional had it, and implies api.PayeeUnstated.
	PayeeClass    api.PayeeClass
	IsProvisional bool
	// Group is that of a seal.
	Group string
	// IsInternal says that the charge is that of an internal transfer's seal, whose amount no policy.Counter has.
	IsInternal bool
}

// hasGroupFlag is added to a Charge's stored Time if its Group and IsInternal follow.
const hasGroupFlag = 1 << 63

// provisionalClass is the stored PayeeClass of a Charge with IsProvisional.
const provisionalClass = api.PayeeUnlisted + 1

// hasVersionFlag is added to a Charge's stored Scope if its WalletVersion follows.
const hasVersionFlag = 1 << 7

// hasSealChargeFlag is added to the stored SealedAt if SealCharge follows.
const hasSealChargeFlag = 1 << 63

// hasPayloadHashFlag is added to the stored SealedAt if SealPayloadHashes follows, and to a ListSequence if PayloadHash does.
const hasPayloadHashFlag = 1 << 62

// ListedTransaction merges the lines that name one transaction. Its ID is empty for those without one.
type ListedTransaction struct {
	ID api.TransactionID
	Cost
	Payee api.Address
	// ListSequence is that of the event of the latest list with such a line.
	ListSequence uint64
	// IsDropped says that one of them has api.LostPayment.IsDropped.
	IsDropped bool
	// Agent is zero if no line under rule.ReplacingLists has named one.
	Agent      api.Key
	PayeeClass api.PayeeClass
	// PayloadHash is zero if no line under rule.ListedPayloads has given one, and for a seal without an ID.
	PayloadHash api.Hash
}

// HasID reports whether id equals t.ID, or one of them is a signature and the other the ID of its seal.
func (t *ListedTransaction) HasID(id api.TransactionID) bool {
	size := min(len(id), len(t.ID))
	return bytes.Equal(id[:size], t.ID[:size]) && (size > 0 || len(id) == len(t.ID))
}

// sumListed counts only the larger of two sums that may describe the same transactions: that of the seals, and that of
// the IDs which cannot be compared with a seal's, such as a Base transaction's hash. A seal without an ID may be any of them.
// Transactions with different payloads always add up.
func (r *LostRequest) sumListed() Cost {
	var signatures, seals, others, unidentifiedSeal Cost
	for _, listed := range r.Listed {
		isSeal := listed.IsDropped || slices.ContainsFunc(r.SealIDs, func(id api.Hash) bool { return listed.HasID(id[:]) })
		switch {
		case len(listed.ID) > len(api.Hash{}) && (isSeal || !r.mayBeChainIDOfSeal(listed.Payee.Chain, listed.PayloadHash)):
			signatures = signatures.Add(listed.Cost)
		case listed.IsDropped && len(listed.ID) == 0:
			unidentifiedSeal = listed.Cost
		case isSeal:
			seals = seals.Add(listed.Cost)
		default:
			others = others.Add(listed.Cost)
		}
	}
	return signatures.Add(seals.Max(others)).Max(sumDistinctPayloads(r.Listed)).Add(r.Overflow).Max(unidentifiedSeal)
}

// ComputeCost returns what the request ID counts.
func (r *LostRequest) ComputeCost() Cost {
	return r.Open.Max(r.Dropped.Add(r.sumUnsealedPayloads())).Max(r.sumListed())
}

// WaiveUncharged lowers Open and Dropped to what the totals have had.
func (r *LostRequest) WaiveUncharged() {
	r.Open, r.Dropped = r.Open.Min(r.Charged), r.Dropped.Min(r.Charged.Subtract(r.sumUnsealedPayloads()))
}

// ComputeUncharged returns what the totals lack.
func (r *LostRequest) ComputeUncharged() Cost { return r.ComputeCost().Subtract(r.Charged) }

// Append appends the stored form of r.
func (r *LostRequest) Append(data []byte) []byte {
	for _, cost := range [...]Cost{r.Open, r.Dropped, r.Overflow, r.Charged} {
		data = codec.AppendUvarints(data, cost.Amount, cost.Fee)
	}
	sealedAt := uint64(r.SealedAt)
	if len(r.SealPayloadHashes) > 0 {
		sealedAt |= hasPayloadHashFlag
	}
	if data = append(data, r.OwnSealID[:]...); r.SealCharge == nil {
		data = codec.AppendUvarints(data, sealedAt)
	} else {
		data = appendCharge(codec.AppendUvarints(data, sealedAt|hasSealChargeFlag), *r.SealCharge)
	}
	if len(r.SealPayloadHashes) > 0 {
		data = appendHashes(data, r.SealPayloadHashes)
	}
	data = codec.AppendUvarints(appendHashes(data, r.SealIDs), uint64(len(r.Charges)))
	for _, charge := range r.Charges {
		data = appendCharge(data, charge)
	}
	for _, listed := range r.Listed {
		data = codec.AppendAddress(codec.AppendUvarints(codec.AppendBytes(data, listed.ID), listed.Amount, listed.Fee), listed.Payee)
		if listed.PayloadHash == (api.Hash{}) {
			data = codec.AppendUvarints(data, listed.ListSequence)
		} else {
			data = append(codec.AppendUvarints(data, listed.ListSequence|hasPayloadHashFlag), listed.PayloadHash[:]...)
		}
		hasAgent := listed.Agent != api.Key{}
		if data = appendFlags(data, listed.IsDropped, hasAgent, listed.PayeeClass); hasAgent {
			data = append(data, listed.Agent[:]...)
		}
	}
	return data
}

func (r *LostRequest) Read(d *codec.Decoder) {
	for _, cost := range [...]*Cost{&r.Open, &r.Dropped, &r.Overflow, &r.Charged} {
		*cost = Cost{d.ReadUvarint(), d.ReadUvarint()}
	}
	d.ReadFixed(r.OwnSealID[:])
	sealedAt := d.ReadUvarint()
	if r.SealedAt, r.SealCharge = int64(sealedAt&^(hasSealChargeFlag|hasPayloadHashFlag)), nil; sealedAt&hasSealChargeFlag != 0 {
		r.SealCharge = new(readCharge(d))
	}
	if r.SealPayloadHashes = nil; sealedAt&hasPayloadHashFlag != 0 {
		r.SealPayloadHashes = readHashes(d)
	}
	r.SealIDs = readHashes(d)
	const minChargeSize = 24
	for range d.ReadCount(minChargeSize) {
		r.Charges = append(r.Charges, readCharge(d))
	}
	for d.Len() > 0 {
		listed := ListedTransaction{ID: slices.Clone(d.ReadAliasedBytes()), Cost: Cost{d.ReadUvarint(), d.ReadUvarint()}, Payee: d.ReadAddress(), ListSequence: d.ReadUvarint()}
		if listed.ListSequence&hasPayloadHashFlag != 0 {
			listed.ListSequence &^= hasPayloadHashFlag
			d.ReadFixed(listed.PayloadHash[:])
		}
		var hasAgent bool
		if listed.IsDropped, hasAgent, listed.PayeeClass = readFlags(d); hasAgent {
			d.ReadFixed(listed.Agent[:])
		}
		r.Listed = append(r.Listed, listed)
	}
}

func appendHashes(data []byte, hashes []api.Hash) []byte {
	data = codec.AppendUvarints(data, uint64(len(hashes)))
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data
}

func readHashes(d *codec.Decoder) []api.Hash {
	hashes := make([]api.Hash, d.ReadCount(len(api.Hash{})))
	for i := range hashes {
		d.ReadFixed(hashes[i][:])
	}
	return hashes
}

func appendCharge(data []byte, charge Charge) []byte {
	data = codec.AppendAddress(codec.AppendUvarints(data, charge.Amount, charge.Fee), charge.Payee)
	if charge.IsProvisional {
		charge.PayeeClass = provisionalClass
	}
	if charge.Group == "" && !charge.IsInternal {
		data = codec.AppendUvarints(data, uint64(charge.Time))
	} else {
		data = codec.AppendBool(codec.AppendBytes(codec.AppendUvarints(data, uint64(charge.Time)|hasGroupFlag), charge.Group), charge.IsInternal)
	}
	data = appendFlags(data, charge.HasPayeeTotal, charge.IsBusinessOnly, charge.PayeeClass)
	if data = append(data, byte(charge.Scope)); charge.WalletVersion != 0 {
		data[len(data)-1] |= hasVersionFlag
		data = codec.AppendUvarints(data, charge.WalletVersion)
	}
	return append(data, charge.Agent[:]...)
}

func readCharge(d *codec.Decoder) Charge {
	charge := Charge{Cost: Cost{d.ReadUvarint(), d.ReadUvarint()}, Payee: d.ReadAddress()}
	storedTime := d.ReadUvarint()
	if charge.Time = int64(storedTime &^ hasGroupFlag); storedTime&hasGroupFlag != 0 {
		charge.Group, charge.IsInternal = d.ReadString(), d.ReadBool()
	}
	if charge.HasPayeeTotal, charge.IsBusinessOnly, charge.PayeeClass = readFlags(d); charge.PayeeClass == provisionalClass {
		charge.PayeeClass, charge.IsProvisional = api.PayeeUnstated, true
	}
	if charge.Scope = policy.Scope(d.ReadUint8()); charge.Scope.Has(hasVersionFlag) {
		charge.Scope, charge.WalletVersion = charge.Scope&^hasVersionFlag, d.ReadUvarint()
	}
	d.ReadFixed(charge.Agent[:])
	return charge
}

// appendFlags appends one byte, which equals that of codec.AppendBool unless second or class is set.
func appendFlags(data []byte, first, second bool, class api.PayeeClass) []byte {
	if data = codec.AppendBool(data, first); second {
		data[len(data)-1] |= 2
	}
	data[len(data)-1] |= byte(class) << 2
	return data
}

func readFlags(d *codec.Decoder) (first, second bool, class api.PayeeClass) {
	flags := d.ReadUint8()
	if flags > 15 {
		d.Fail("a byte of flags is above 15")
	}
	return flags&1 != 0, flags&2 != 0, api.PayeeClass(flags >> 2)
}
