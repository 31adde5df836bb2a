package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// newRandomPayments returns payments whose fields are often equal, or share prefixes, and are sometimes extreme.
func newRandomPayments(t testing.TB, seed uint64) (payments []*CompactPayment) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 3 * baseSearchCount {
		p := &CompactPayment{Request: *newTestPayment(t)}
		r := &p.Request
		r.Transaction, r.Business, r.Wallet = nil, fmt.Sprint("acme", random.IntN(12)), strings.Repeat("w", 1+random.IntN(3))
		r.RequestID, r.Intent.Description = fmt.Sprint("order-", random.IntN(200)), strings.Repeat("é", random.IntN(3)*api.MaxDescriptionSize/4)
		r.Key[31], r.Intent.Payee.Bytes[31], r.Signature[0] = byte(random.IntN(20)), byte(random.IntN(2)), byte(random.Uint32())
		r.Timestamp, r.ValidUntil = []int64{math.MinInt64, 1, 1 << 41, math.MaxInt64}[random.IntN(4)], []int64{0, 1 << 41, math.MaxInt64}[random.IntN(3)]
		r.Intent.Amount, r.amountDecimals = api.Amount(1_000_000*(1+random.IntN(9))), uint8(random.IntN(7))
		p.Transaction = append(bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, 32, 300}[random.IntN(3)]), byte(random.IntN(2)))
		payments = append(payments, p)
	}
	return payments
}

func encodeDeltaPayments(payments []*CompactPayment) (commands []byte) {
	var encoder PaymentEncoder
	for _, p := range payments {
		commands = encoder.Append(commands, &p.Request, p.Transaction)
	}
	return commands
}

// checkPlainEncoding requires that AppendCompactPayment can express payment too.
func checkPlainEncoding(t *testing.T, payment *CompactPayment) {
	decoded, err := new(CommandDecoder).DecodeCommands(EncodeEntry(1, AppendCompactPayment(nil, &payment.Request, payment.Transaction)))
	if err != nil || !reflect.DeepEqual(decoded[0], payment) {
		t.Fatalf("%+v decodes to %+v with error %v, expected an equal payment", payment, decoded, err)
	}
}

func TestDeltaPaymentsDecodeToTheirRequests(t *testing.T) {
	var encoder PaymentEncoder
	var decoder CommandDecoder
	for seed := range uint64(50) {
		encoder.Reset()
		var commands []byte
		payments := newRandomPayments(t, seed)
		for i, p := range payments {
			if i%5 == 4 { // A plain payment is no base.
				commands = AppendCompactPayment(commands, &p.Request, p.Transaction)
			} else {
				commands = encoder.Append(commands, &p.Request, p.Transaction)
			}
		}
		decoded, err := decoder.DecodeCommands(EncodeEntry(1, commands))
		if err != nil || len(decoded) != len(payments) {
			t.Fatalf("seed %d: got %d commands and error %v, expected %d", seed, len(decoded), err, len(payments))
		}
		for i, p := range payments {
			if !reflect.DeepEqual(decoded[i], p) {
				t.Fatalf("seed %d: payment %d is %+v, expected %+v", seed, i, decoded[i], p)
			}
		}
	}
}

func TestDeltaPaymentOmitsWhatItsBaseHas(t *testing.T) {
	first := &CompactPayment{Request: *newTestPayment(t), Transaction: make([]byte, 33)}
	second := *first
	second.Request.RequestID += "2"
	const expected = len(second.Request.Signature) + 20
	if size := len(encodeDeltaPayments([]*CompactPayment{first, &second})) - len(encodeDeltaPayments([]*CompactPayment{first})); size > expected {
		t.Fatalf("the second payment has %d bytes, expected at most %d", size, expected)
	}
}

func TestMalformedDeltaPayments(t *testing.T) {
	for name, edit := range map[string]func(r *Request, commands func() []byte) []byte{
		"base before the entry": func(_ *Request, commands func() []byte) []byte {
			return append([]byte{tagDeltaPayment, 1}, commands()[2:]...)
		},
		"prefix beyond the base": func(_ *Request, commands func() []byte) []byte {
			return append(append(commands()[:3], 1), commands()[4:]...)
		},
		"negative valid_until":     func(r *Request, commands func() []byte) []byte { r.ValidUntil = -1; return commands() },
		"path in an ID":            func(r *Request, commands func() []byte) []byte { r.Wallet = "w/payments/x"; return commands() },
		"payee of the empty base":  func(r *Request, commands func() []byte) []byte { r.Intent.Payee = api.Address{}; return commands() },
		"too many signed decimals": func(r *Request, commands func() []byte) []byte { r.amountDecimals = 7; return commands() },
	} {
		r := newTestPayment(t)
		entry := EncodeEntry(1, edit(r, func() []byte { return new(PaymentEncoder).Append(nil, r, []byte{1}) }))
		if _, err := new(CommandDecoder).DecodeCommands(entry); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: got error %v, expected ErrMalformed", name, err)
		}
	}
}

func TestShortCommandsNeedEntryVersion6(t *testing.T) {
	for _, commands := range [][]byte{
		encodeDeltaPayments(newRandomPayments(t, 1)[:1]), AppendSealBlock(nil, SealBlock{{Payment: 1, HasDigestPrefix: true, Signers: 7, R: []byte("R")}}),
	} {
		entry := EncodeEntry(1, commands)
		_, currentErr := new(CommandDecoder).DecodeCommands(entry)
		entry[0] = byte(EntryVersion5)
		if _, err := new(CommandDecoder).DecodeCommands(entry); currentErr != nil || !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("tag %d: got errors %v and %v, expected ErrMalformed only under version 5", commands[0], currentErr, err)
		}
	}
}
