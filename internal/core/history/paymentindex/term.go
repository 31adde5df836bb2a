package paymentindex

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// A Dimension selects the field of a payment that its term has. The values are part of the stored format.
type Dimension byte

// ByBusiness has one term with an empty value. It and ByGroup have no postings.
const (
	ByBusiness Dimension = iota
	ByGroup
	ByWallet
	ByPayee
	ByAgent
)

// AllDimensions are those of a stored table.
var AllDimensions = []Dimension{ByBusiness, ByGroup, ByWallet, ByPayee, ByAgent}

// A Term is a business's number in four big-endian bytes, a Dimension and a value.
type Term string

const valueOffset = 5

// MakeTerm takes a wallet's ID, a group's name, an agent's key or the result of EncodePayee as value.
func MakeTerm(business uint32, dimension Dimension, value []byte) Term {
	return Term(append(appendTermPrefix(nil, business, dimension), value...))
}

func appendTermPrefix(term []byte, business uint32, dimension Dimension) []byte {
	return append(binary.BigEndian.AppendUint32(term, business), byte(dimension))
}

// GetBusiness returns the business's number.
func (t Term) GetBusiness() uint32 { return binary.BigEndian.Uint32([]byte(t[:4])) }

// GetDimension returns the term's dimension.
func (t Term) GetDimension() Dimension { return Dimension(t[valueOffset-1]) }

// GetValue returns the value that MakeTerm took.
func (t Term) GetValue() []byte { return []byte(t[valueOffset:]) }

// EncodePayee returns the value of a term with ByPayee.
func EncodePayee(payee api.Address) []byte { return appendPayee(nil, &payee) }

func appendPayee(term []byte, payee *api.Address) []byte {
	return append(append(term, byte(payee.Chain)), payee.Bytes[:payee.Chain.AddressSize()]...)
}

// FormatValue returns the api.Totals.Key of t.
func (t Term) FormatValue() string {
	value := t.GetValue()
	switch t.GetDimension() {
	case ByPayee:
		if len(value) <= 1 {
			return ""
		}
		payee := api.Address{Chain: api.Chain(value[0])}
		copy(payee.Bytes[:], value[1:])
		return payee.String()
	case ByAgent:
		var agent api.Key
		if copy(agent[:], value); agent == (api.Key{}) {
			return ""
		}
		return agent.String()
	default:
		return string(value)
	}
}

func appendTerm(term []byte, business uint32, dimension Dimension, payment *record.Payment) []byte {
	switch term = appendTermPrefix(term, business, dimension); dimension {
	case ByGroup:
		return append(term, payment.GetGroup()...)
	case ByWallet:
		return append(term, payment.Wallet...)
	case ByPayee:
		return appendPayee(term, &payment.Intent.Payee)
	case ByAgent:
		return append(term, payment.Agent[:]...)
	default:
		return term
	}
}
