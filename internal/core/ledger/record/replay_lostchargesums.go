package record

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// maxProvisionalPayees bounds LostChargeSums.Provisional, which each payment to an unlisted payee reads.
const maxProvisionalPayees = 256

// LostChargeSums holds those lost charges of a wallet that a later edit of its policies can affect.
type LostChargeSums struct {
	// Provisional sums, by payee, the charges on the UTC day of ProvisionalTime that count for unlisted_payees once their payee
	// has been unlisted at any point after its Baseline. Its fees are in micro-dollars.
	Provisional     []PayeeCost
	ProvisionalTime int64
	// AgentlessAmount sums the charges without an agent from AgentlessTime on, while TagFirstLostCharge is FirstChargeIndex.
	AgentlessAmount  uint64
	AgentlessTime    int64
	FirstChargeIndex uint64
}

// PayeeCost is an item of LostChargeSums.Provisional.
type PayeeCost struct {
	Payee api.Address
	// Baseline is the value of TagPayeeBaseline at the first of the payee's charges.
	Baseline uint64
	Cost
}

// FindProvisional returns payee's sum, or nil.
func (s *LostChargeSums) FindProvisional(payee api.Address) *Cost {
	if index := slices.IndexFunc(s.Provisional, func(sum PayeeCost) bool { return sum.Payee == payee }); index >= 0 {
		return &s.Provisional[index].Cost
	}
	return nil
}

// AddProvisional returns false if Provisional has no capacity for the payee of charge.
func (s *LostChargeSums) AddProvisional(charge PayeeCost) bool {
	switch sum := s.FindProvisional(charge.Payee); {
	case sum != nil:
		*sum = sum.Add(charge.Cost)
	case len(s.Provisional) < maxProvisionalPayees:
		s.Provisional = append(s.Provisional, charge)
	default:
		return false
	}
	return true
}

// Append appends the stored form of s.
func (s *LostChargeSums) Append(data []byte) []byte {
	data = codec.AppendUvarints(data, uint64(s.ProvisionalTime), s.AgentlessAmount, uint64(s.AgentlessTime), s.FirstChargeIndex)
	for _, sum := range s.Provisional {
		data = codec.AppendUvarints(codec.AppendAddress(data, sum.Payee), sum.Baseline, sum.Amount, sum.Fee)
	}
	return data
}

func (s *LostChargeSums) Read(d *codec.Decoder) {
	s.ProvisionalTime = int64(d.ReadUvarint())
	s.AgentlessAmount, s.AgentlessTime, s.FirstChargeIndex = d.ReadUvarint(), int64(d.ReadUvarint()), d.ReadUvarint()
	for d.Len() > 0 {
		s.Provisional = append(s.Provisional, PayeeCost{d.ReadAddress(), d.ReadUvarint(), Cost{d.ReadUvarint(), d.ReadUvarint()}})
	}
}
