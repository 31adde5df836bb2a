package state

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Round is a direct round with a member that has a Pin. Its exported fields are immutable, and any goroutine may read them.
// Only the Ledger's goroutine may call its methods.
type Round struct {
	ID logformat.RoundID
	// Time is the log time of the round's entry.
	Time    int64
	Signers cluster.OperatorSet
	Seeds   logformat.MaskSeeds

	// members partitions the positions that have a pin by its state. It is the only record of those states.
	members [record.PinSealed + 1]logformat.Members
	pins    []Pin
	// changeIndex is the argument of the latest MarkChanged.
	changeIndex uint64
}

// NewRound returns a round of size positions, none of which has a pin yet.
func NewRound(id logformat.RoundID, logTime int64, signers cluster.OperatorSet, seeds logformat.MaskSeeds, size int) *Round {
	return &Round{ID: id, Time: logTime, Signers: signers, Seeds: seeds, pins: make([]Pin, size)}
}

// GetMembers returns the members whose pin has pinState, and none for record.PinNone. It accepts a nil r, as do the next three.
func (r *Round) GetMembers(pinState record.PinState) logformat.Members {
	if r == nil {
		return 0
	}
	return r.members[pinState]
}

// GetUndecided returns the members that are open or closed.
func (r *Round) GetUndecided() logformat.Members {
	return r.GetMembers(record.PinOpen) | r.GetMembers(record.PinClosed)
}

// GetPinned returns the members that are undecided or voided.
func (r *Round) GetPinned() logformat.Members {
	return r.GetUndecided() | r.GetMembers(record.PinVoided)
}

// GetPin returns the pin at position, or nil if that member has none, or no longer has it.
func (r *Round) GetPin(position logformat.Position) *Pin {
	if (r.GetPinned() | r.GetMembers(record.PinSealed)).Contains(position) {
		return &r.pins[position]
	}
	return nil
}

// HasEnded reports whether no member has a pin.
func (r *Round) HasEnded() bool { return r.members == [len(r.members)]logformat.Members{} }

// MarkChanged reports whether this is its first call with the log index.
func (r *Round) MarkChanged(index uint64) (isFirst bool) {
	isFirst, r.changeIndex = r.changeIndex != index, index
	return isFirst
}

// RoundMap finds rounds by their IDs.
type RoundMap map[logformat.RoundID]*Round

// RestorePin gives a loaded payment its stored pin, if any, and adds the round unless m has it.
func (m RoundMap) RestorePin(p *Payment, stored *record.Pin) error {
	if stored.State == record.PinNone {
		return nil
	}
	id := logformat.RoundID{Index: p.Evaluation.Index, Hash: stored.RoundHash}
	if m[id] == nil {
		m[id] = NewRound(id, p.Evaluation.Time, stored.Signers, stored.Keys.Seeds, logformat.MaxRoundSize)
	}
	r := m[id]
	if r.Time != p.Evaluation.Time || r.Signers != stored.Signers || r.Seeds != stored.Keys.Seeds || r.GetPin(stored.Position) != nil {
		return fmt.Errorf("its pin at position %d conflicts with another of the round at index %d", stored.Position, id.Index)
	}
	r.AddPin(p, stored.Position, stored.Keys.KeyBatch)
	p.Pin.namedSigners, p.Pin.DirectSealTerms = stored.NamedSigners, stored.DirectSealTerms
	p.Pin.SetState(stored.State)
	return nil
}

// AddPin gives p, which has never had a pin, an open one at an unused position.
func (r *Round) AddPin(p *Payment, position logformat.Position, keyBatch logformat.KeyBatchID) {
	p.Pin = &r.pins[position]
	*p.Pin = Pin{
		round: r, payment: p, evaluation: p.Evaluation, position: position, keyBatch: keyBatch, namedSigners: r.Signers,
		policyVersion: p.Record.PolicyVersion, isPayeeUnlisted: p.Record.GetScope().Has(policy.ScopeUnlisted),
	}
	r.members[record.PinOpen] = r.members[record.PinOpen].With(position)
}

// Pin ties a payment to its position in a direct round. Only Round.AddPin makes one.
//
// Any goroutine may call the methods up to DescribeSigned, also after the pin has ended. The others are for the Ledger's.
type Pin struct {
	round           *Round
	payment         *Payment
	evaluation      *Evaluation
	keyBatch        logformat.KeyBatchID
	policyVersion   api.PolicyVersion
	position        logformat.Position
	isPayeeUnlisted bool

	// Only the remaining fields change.
	namedSigners cluster.OperatorSet
	record.DirectSealTerms
}

// GetRound returns the pin's round.
func (p *Pin) GetRound() *Round { return p.round }

// GetPosition returns the payment's position in that round.
func (p *Pin) GetPosition() logformat.Position { return p.position }

// GetPayment returns the payment that the pin was made for.
func (p *Pin) GetPayment() *Payment { return p.payment }

// GetEvaluation returns the payment's first evaluation, which the round signs.
func (p *Pin) GetEvaluation() *Evaluation { return p.evaluation }

// GetKeys returns the keys that the round uses for the payment.
func (p *Pin) GetKeys() logformat.SigningKeys {
	return logformat.SigningKeys{Seeds: p.round.Seeds, KeyBatch: p.keyBatch}
}

// DeriveMaskDigest returns the digest argument of package mask for the member. The argument r is empty.
func (p *Pin) DeriveMaskDigest() [32]byte {
	return p.GetKeys().DeriveDirectMaskDigest(&p.evaluation.Digest, &p.round.ID.Hash, p.position)
}

// MakeSeal returns the seal of the member with the given sums.
func (p *Pin) MakeSeal(first logformat.Sum, otherSums []logformat.Sum) logformat.Seal {
	return logformat.Seal{
		Payment: p.payment.ID, Digest: p.evaluation.Digest, Signers: p.round.Signers, Keys: p.GetKeys(), R: first.R, Masked: first.Masked,
		Direct: &logformat.DirectSeal{Round: p.round.ID, Position: p.position, OtherSums: otherSums},
	}
}

// DescribeSigned returns what Payment.Describe will return once the log has recorded signature for the direct round,
// unless a dishonest leader passes midnight first.
func (p *Pin) DescribeSigned(signature []byte) *api.Payment {
	e, decidedAt := p.evaluation, record.ConvertTime(p.round.Time)
	return &api.Payment{
		RequestID: e.Request.RequestID, Wallet: e.Request.Wallet, Status: api.StatusSigned, Intent: e.Intent, Transaction: e.Request.Transaction,
		Agent: e.Request.Key, PolicyVersion: p.policyVersion, Signature: signature, IsPayeeUnlisted: p.isPayeeUnlisted,
		CreatedAt: decidedAt, DecidedAt: decidedAt, Day: policy.FormatDay(p.round.Time),
		ApprovalDigest: e.StatementDigest, Signers: p.round.Signers.ListNumbers(),
	}
}

// GetState accepts a nil p, as do the next two.
func (p *Pin) GetState() record.PinState {
	for pinState := record.PinOpen; p != nil && pinState <= record.PinSealed; pinState++ {
		if p.round.members[pinState].Contains(p.position) {
			return pinState
		}
	}
	return record.PinNone
}

// IsUndecided reports whether the pin is open or closed.
func (p *Pin) IsUndecided() bool { return p != nil && p.round.GetUndecided().Contains(p.position) }

// HoldsReservation reports whether the pin is undecided or voided. The payment is then pinned, and in record.PhaseSigning.
func (p *Pin) HoldsReservation() bool { return p != nil && p.round.GetPinned().Contains(p.position) }

// GetNamedSigners returns the signers of the round and of each logformat.CloseRound since. Only they can object.
func (p *Pin) GetNamedSigners() cluster.OperatorSet { return p.namedSigners }

// AddNamedSigners extends the result of GetNamedSigners.
func (p *Pin) AddNamedSigners(signers cluster.OperatorSet) { p.namedSigners |= signers }

// MakeRecord returns the stored form of p, which may be nil.
func (p *Pin) MakeRecord() record.Pin {
	if p == nil {
		return record.Pin{}
	}
	stored := record.Pin{
		State: p.GetState(), RoundHash: p.round.ID.Hash, Position: p.position, Signers: p.round.Signers, NamedSigners: p.namedSigners,
		Keys: p.GetKeys(), DirectSealTerms: p.DirectSealTerms,
	}
	if stored.State == record.PinSealed {
		stored.OtherSums = p.payment.Seal.Direct.OtherSums
	}
	return stored
}

// SetState is only for the Ledger. record.PinNone takes the pin from its payment.
func (p *Pin) SetState(pinState record.PinState) {
	members := &p.round.members
	for i := range members {
		members[i] = members[i].Without(p.position)
	}
	if pinState == record.PinNone {
		p.payment.Pin = nil
	} else {
		members[pinState] = members[pinState].With(p.position)
	}
}
