package record

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// PinState is the stage of a payment in its direct round. The values are part of the stored formats.
type PinState uint8

// The states of a pin. A payment is undecided while it is open or closed, and pinned while it is undecided or voided.
const (
	// PinNone is the state of a payment without a pin. A Void by four, an ordinary seal and the payment's end lead back to it.
	PinNone PinState = iota
	// PinOpen lets replicas vote, and release the fast shares of their votes.
	PinOpen
	// PinClosed lets replicas without a vote sign the Void.
	PinClosed
	// PinVoided follows a Void by three. The round may have opened for two dishonest operators.
	PinVoided
	// PinSealed says that the payment's seal has the sums of the round.
	PinSealed
)

// Pin is the stored form of a pin. Its round has the index and the time of the payment's evaluation.
type Pin struct {
	// State is PinNone, and all other fields are zero, in a payment without a pin.
	State                 PinState
	RoundHash             [32]byte
	Position              logformat.Position
	Signers, NamedSigners cluster.OperatorSet
	Keys                  logformat.SigningKeys
	// The remaining fields are set only in PinSealed.
	DirectSealTerms
	OtherSums []logformat.Sum
}

// DirectSealTerms is what a ledger keeps about a direct seal beside its sums.
type DirectSealTerms struct {
	// ChargeTime is the time at which the wallet's sliding windows count the payment. It may be after its DecidedAt.
	ChargeTime int64
	// OpensOnlyIfListed says that a recovery holds the seal, and that a lost log may have voided its round.
	OpensOnlyIfListed bool
}

func (p *Pin) append(data []byte) []byte {
	data = append(append(data, byte(p.State), byte(p.Position), byte(p.Signers), byte(p.NamedSigners)), p.RoundHash[:]...)
	if data = p.Keys.Append(data); p.State != PinSealed {
		return data
	}
	return logformat.AppendSums(codec.AppendBool(codec.AppendUvarints(data, uint64(p.ChargeTime)), p.OpensOnlyIfListed), p.OtherSums)
}

// read takes the phase of the pin's payment.
func (p *Pin) read(d *codec.Decoder, phase Phase) {
	p.State, p.Position = PinState(d.ReadUint8()), logformat.ReadPosition(d)
	p.Signers, p.NamedSigners = cluster.OperatorSet(d.ReadUint8()), cluster.OperatorSet(d.ReadUint8())
	d.ReadFixed(p.RoundHash[:])
	if p.Keys = logformat.ReadSigningKeys(d); p.State == PinSealed {
		p.ChargeTime, p.OpensOnlyIfListed, p.OtherSums = int64(d.ReadUvarint()), d.ReadBool(), logformat.ReadSums(d)
	}
	isPinned := p.State >= PinOpen && p.State < PinSealed && phase == PhaseSigning
	isSealed := p.State == PinSealed && (phase == PhaseHeld || phase == PhaseSealed && !p.OpensOnlyIfListed)
	if !isPinned && !isSealed || !p.Signers.IsQuorum() || p.Signers&^p.NamedSigners != 0 {
		d.Fail("pin does not fit its phase or its signers")
	}
}

// GetPolicyTime returns a time at which the policies and the suspensions of a payment with Signers allowed it.
func (r *Payment) GetPolicyTime() int64 {
	if r.Fields.GetUint(TagWasPinned) != 0 {
		return r.EvaluatedAt
	}
	return r.DecidedAt
}

// GetLatestSealTime returns an upper bound on the log time of the entry that has charged r, which has Signers and was charged by
// logTime. A direct round's DecidedAt is the time of its first entry.
func (r *Payment) GetLatestSealTime(logTime int64) int64 {
	//guard:reject I3 ledger.TestListOfSealedPaymentsHasTheDirectRoundsSinceAnIndex
	if r.DecidedAt == r.EvaluatedAt {
		return logTime
	}
	return r.DecidedAt
}
