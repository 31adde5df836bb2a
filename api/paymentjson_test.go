package api

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"
)

func TestEncodePaymentRequestMatchesReflection(t *testing.T) {
	texts := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"", AssetUSDC, "\xff", "<\u2028>"}))
	rapid.Check(t, func(t *rapid.T) {
		request := PaymentRequest{Transaction: rapid.SliceOf(rapid.Byte()).Draw(t, "transaction"), Intent: Intent{
			Asset: texts.Draw(t, "asset"), Amount: Amount(rapid.Uint64().Draw(t, "amount")), Description: texts.Draw(t, "description"),
			Payee: Address{Chain: rapid.SampledFrom([]Chain{ChainSolana, ChainBase}).Draw(t, "chain"), Bytes: rapid.Make[[32]byte]().Draw(t, "payee")},
		}}
		expected, expectedErr := encodeByReflection(request)
		if actual, err := Encode(request); !bytes.Equal(actual, expected) || (err == nil) != (expectedErr == nil) {
			t.Fatalf("the result is %s, %v, expected %s, %v", actual, err, expected, expectedErr)
		}
	})
}

func encodeSignedPayment(t testing.TB) []byte {
	body, err := Encode(Payment{
		RequestID: "order-17", Wallet: "travel", Status: StatusSigned, PolicyVersion: PolicyVersion{Business: 1, Wallet: 120},
		Intent:    Intent{Asset: AssetUSDC, Payee: Address{Chain: ChainSolana, Bytes: [32]byte{200}}, Amount: Dollar, Description: "taxi"},
		Signature: make([]byte, 64), Day: "2027-01-07", Signers: []int{1, 3, 4}, ApprovalDigest: Hash{1},
		CreatedAt: time.UnixMilli(1_799_283_600_123).UTC(), DecidedAt: time.UnixMilli(1_799_283_601_000).UTC(),
	})
	if err != nil || !decodeSignedPayment(body, new(Payment)) {
		t.Fatalf("%s needs reflection (error %v)", body, err)
	}
	return body
}

func checkDecodePayment(t *testing.T, body []byte) {
	var actual, expected Payment
	err, expectedErr := DecodePayment(body, &actual), json.Unmarshal(body, &expected)
	if (err == nil) != (expectedErr == nil) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s gives %+v, %v, expected %+v, %v", body, actual, err, expected, expectedErr)
	}
}

func TestDecodePaymentMatchesReflectionAfterEachEdit(t *testing.T) {
	body := encodeSignedPayment(t)
	for index := range body {
		for _, text := range []string{"", "0", "9", "9999999999999999999999", "B", "=", ",", ".", "-", " ", `"`, `\`, `\n`, "\n", "é", "\xff", "}", "+24:00"} {
			checkDecodePayment(t, slices.Concat(body[:index], []byte(text), body[index:]))
			checkDecodePayment(t, slices.Concat(body[:index], []byte(text), body[index+1:]))
		}
	}
}

func FuzzDecodePayment(f *testing.F) {
	f.Add(encodeSignedPayment(f))
	f.Fuzz(checkDecodePayment)
}

func BenchmarkDecodePayment(b *testing.B) {
	body := encodeSignedPayment(b)
	for name, decode := range map[string]func([]byte, *Payment) error{
		"fixed form": DecodePayment, "reflection": func(body []byte, payment *Payment) error { return json.Unmarshal(body, payment) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = decode(body, new(Payment))
			}
		})
	}
}
