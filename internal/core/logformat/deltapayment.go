package logformat

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A delta payment is a CompactPayment that refers to two earlier delta payments of its entry: one is the base of its request, and
// one that of its transaction. A reference is the distance in such commands, or zero for a base with empty fields.
//
// Times are differences from the base's. A text or a transaction is the length of the prefix that it shares with the base's, in
// one byte, and the remainder. So a command decodes to a bounded multiple of its size.

// The flags of a delta payment. The bits from decimalsShift on hold the number of the amount's decimals.
const (
	flagSharesKey = 1 << iota
	flagSharesPayee
	decimalsShift = iota
)

// baseSearchCount is the number of latest payments among which a PaymentEncoder chooses the bases.
const baseSearchCount = 16

var emptyBase CompactPayment

// A PaymentEncoder encodes the canonical payments of one entry. Its zero value is ready to use.
type PaymentEncoder struct{ payments []encodedPayment }

type encodedPayment struct {
	request     *Request
	transaction []byte
}

// Reset starts the next entry.
func (e *PaymentEncoder) Reset() { e.payments = slices.Delete(e.payments, 0, len(e.payments)) }

// Append is AppendCompactPayment for commands that hold all results since Reset. It retains r and transaction until then.
func (e *PaymentEncoder) Append(commands []byte, r *Request, transaction []byte) []byte {
	distance, base := e.findRequestBase(r)
	flags := r.amountDecimals << decimalsShift
	if r.Key == base.Key {
		flags |= flagSharesKey
	}
	if r.Intent.Payee == base.Intent.Payee {
		flags |= flagSharesPayee
	}
	commands = append(binary.AppendUvarint(append(commands, tagDeltaPayment), uint64(distance)), flags)
	commands = appendSuffix(appendSuffix(appendSuffix(commands, r.Business, base.Business), r.Wallet, base.Wallet), r.RequestID, base.RequestID)
	commands = appendSuffix(commands, r.Intent.Description, base.Intent.Description)
	if flags&flagSharesKey == 0 {
		commands = append(commands, r.Key[:]...)
	}
	if flags&flagSharesPayee == 0 {
		commands = codec.AppendAddress(commands, r.Intent.Payee)
	}
	commands = binary.AppendVarint(binary.AppendVarint(commands, r.Timestamp-base.Timestamp), r.ValidUntil-base.ValidUntil)
	commands = binary.AppendUvarint(append(commands, r.Signature[:]...), uint64(r.Intent.Amount))

	distance, baseTransaction := e.findTransactionBase(transaction)
	e.payments = append(e.payments, encodedPayment{r, transaction})
	return appendSuffix(binary.AppendUvarint(commands, uint64(distance)), transaction, baseTransaction)
}

// findRequestBase prefers the latest request of r's agent, then that of its business, and then any.
func (e *PaymentEncoder) findRequestBase(r *Request) (bestDistance int, best *Request) {
	best = &emptyBase.Request
	for distance := 1; distance <= min(len(e.payments), baseSearchCount); distance++ {
		other := e.payments[len(e.payments)-distance].request
		if other.Key == r.Key {
			return distance, other
		}
		if distance == 1 || best.Business != r.Business && other.Business == r.Business {
			bestDistance, best = distance, other
		}
	}
	return bestDistance, best
}

// findTransactionBase returns the latest transaction with the longest common prefix.
func (e *PaymentEncoder) findTransactionBase(transaction []byte) (bestDistance int, best []byte) {
	bestSize := 0
	for distance := 1; distance <= min(len(e.payments), baseSearchCount) && bestSize < len(transaction); distance++ {
		other := e.payments[len(e.payments)-distance].transaction
		if size := measureCommonPrefix(transaction, other); size > bestSize {
			bestDistance, best, bestSize = distance, other, size
		}
	}
	return bestDistance, best
}

// measureCommonPrefix returns at most 255.
func measureCommonPrefix[T string | []byte](first, second T) (size int) {
	for limit := min(len(first), len(second), math.MaxUint8); size < limit && first[size] == second[size]; {
		size++
	}
	return size
}

func appendSuffix[T string | []byte](commands []byte, value, base T) []byte {
	size := measureCommonPrefix(value, base)
	return codec.AppendBytes(append(commands, byte(size)), value[size:])
}

// readSuffix reads what appendSuffix wrote. The value is the concatenation of the results.
func readSuffix[T string | []byte](d *codec.Decoder, base T) (prefix T, suffix []byte) {
	size := int(d.ReadUint8())
	if size > len(base) {
		d.Fail("shared prefix is longer than its base")
		size = 0
	}
	return base[:size], d.ReadBytes()
}

func (c *CommandDecoder) readBase(d *codec.Decoder) *CompactPayment {
	switch distance := d.ReadUvarint(); {
	case distance > uint64(len(c.deltaPayments)):
		d.Fail("payment refers to one before its entry")
	case distance > 0:
		return c.deltaPayments[len(c.deltaPayments)-int(distance)]
	}
	return &emptyBase
}

func (c *CommandDecoder) readDeltaPayment(d *codec.Decoder) *CompactPayment {
	payment, base, flags := new(CompactPayment), &c.readBase(d).Request, d.ReadUint8()
	r := &payment.Request
	r.Kind, r.amountDecimals, r.Key, r.Intent = PutPayment, flags>>decimalsShift, base.Key, api.Intent{Asset: api.AssetUSDC, Payee: base.Intent.Payee}
	var ends [4]int
	buffer := make([]byte, 0, 256)
	for i, baseText := range [...]string{base.Business, base.Wallet, base.RequestID, base.Intent.Description} {
		prefix, suffix := readSuffix(d, baseText)
		buffer = append(append(buffer, prefix...), suffix...)
		ends[i] = len(buffer)
	}
	texts := string(buffer) // one allocation, and usually one cache line
	r.Business, r.Wallet, r.RequestID, r.Intent.Description = texts[:ends[0]], texts[ends[0]:ends[1]], texts[ends[1]:ends[2]], texts[ends[2]:]
	if flags&flagSharesKey == 0 {
		d.ReadFixed(r.Key[:])
	}
	if flags&flagSharesPayee == 0 {
		r.Intent.Payee = d.ReadAddress()
	}
	if r.Timestamp, r.ValidUntil = base.Timestamp+d.ReadVarint(), base.ValidUntil+d.ReadVarint(); r.ValidUntil < 0 {
		d.Fail("payment has an invalid valid_until")
	}
	d.ReadFixed(r.Signature[:])
	r.Intent.Amount = api.Amount(d.ReadUvarint())
	r.checkCompactFields(d)

	switch prefix, suffix := readSuffix(d, c.readBase(d).Transaction); {
	case len(prefix) == 0:
		payment.Transaction = suffix
	default: // This copies prefix only if suffix is not empty.
		payment.Transaction = append(slices.Clip(prefix), suffix...)
	}
	c.deltaPayments = append(c.deltaPayments, payment)
	return payment
}
