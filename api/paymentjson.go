package api

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// encodePaymentRequest returns what encodeByReflection does.
func encodePaymentRequest(request PaymentRequest) (body []byte, err error) {
	const fixedSize = 176
	if request.PayeeWallet != "" {
		return encodeByReflection(request)
	}
	intent := &request.Intent
	body = make([]byte, 0, fixedSize+len(intent.Description)+base64.StdEncoding.EncodedLen(len(request.Transaction)))
	if body, err = jsontext.AppendQuote(append(body, `{"intent":{"asset":`...), intent.Asset); err != nil {
		return encodeByReflection(request) // Its error names the field.
	}
	body, _ = intent.Payee.AppendText(append(body, `,"payee":"`...))
	body, _ = intent.Amount.AppendText(append(body, `","amount":"`...))
	if body = append(body, '"'); intent.Description != "" {
		if body, err = jsontext.AppendQuote(append(body, `,"description":`...), intent.Description); err != nil {
			return encodeByReflection(request)
		}
	}
	return append(base64.StdEncoding.AppendEncode(append(body, `},"transaction":"`...), request.Transaction), `"}`...), nil
}

// DecodePayment decodes a response's body, and ignores unknown keys. The form that nodes give nearly every signed
// payment needs no reflection.
func DecodePayment(body []byte, payment *Payment) error {
	if *payment = (Payment{}); decodeSignedPayment(body, payment) {
		return nil
	}
	*payment = Payment{}
	return json.Unmarshal(body, payment)
}

func decodeSignedPayment(body []byte, p *Payment) bool {
	r := fixedFormReader{remainder: body}
	p.RequestID = string(r.readString(`{"request_id":"`))
	p.Wallet = string(r.readString(`,"wallet":"`))
	p.Status, p.Intent.Asset = StatusSigned, AssetUSDC
	r.readText(`,"status":"signed","intent":{"asset":"USDC","payee":"`, &p.Intent.Payee)
	r.readText(`,"amount":"`, &p.Intent.Amount)
	if r.skipPrefix(`,"description":"`) {
		p.Intent.Description = string(r.readString(""))
	}
	r.readText(`},"agent":"`, &p.Agent)
	p.PolicyVersion.Business = r.readNumber(`,"policy_version":{"business":`)
	p.PolicyVersion.Wallet = r.readNumber(`,"wallet":`)
	var err error
	p.Signature, err = base64.StdEncoding.AppendDecode([]byte{}, r.readString(`},"signature":"`))
	p.Day = string(r.readString(`,"day":"`))
	for p.Signers = append(make([]int, 0, 3), int(r.readNumber(`,"signers":[`))); r.skipPrefix(","); {
		p.Signers = append(p.Signers, int(r.readNumber("")))
	}
	r.readText(`],"approval_digest":"`, &p.ApprovalDigest)
	for i, field := range [...]*time.Time{&p.CreatedAt, &p.DecidedAt} {
		text := r.readString([...]string{`,"created_at":"`, `,"decided_at":"`}[i])
		// Package time also accepts spellings that package json rejects.
		r.require(field.UnmarshalText(text) == nil && bytes.Equal(field.UTC().AppendFormat(make([]byte, 0, 32), time.RFC3339Nano), text))
	}
	return err == nil && string(r.remainder) == "}"
}

// fixedFormReader reads JSON with known keys in a known order, and without whitespace or escapes.
type fixedFormReader struct {
	// remainder is empty after a mismatch.
	remainder []byte
}

func (r *fixedFormReader) require(condition bool) {
	if !condition {
		r.remainder = nil
	}
}

func (r *fixedFormReader) skipPrefix(prefix string) (isPresent bool) {
	if isPresent = len(r.remainder) >= len(prefix) && string(r.remainder[:len(prefix)]) == prefix; isPresent {
		r.remainder = r.remainder[len(prefix):]
	}
	return isPresent
}

// readString reads prefix, printable ASCII characters and a closing quote.
func (r *fixedFormReader) readString(prefix string) (text []byte) {
	r.require(r.skipPrefix(prefix))
	text, r.remainder, _ = bytes.Cut(r.remainder, []byte{'"'})
	for _, character := range text {
		r.require(character >= ' ' && character <= '~' && character != '\\')
	}
	return text
}

func (r *fixedFormReader) readText(prefix string, value encoding.TextUnmarshaler) {
	text := r.readString(prefix)
	r.require(len(r.remainder) > 0 && value.UnmarshalText(text) == nil)
}

// readNumber reads prefix and a positive integer of up to nine digits.
func (r *fixedFormReader) readNumber(prefix string) (number uint64) {
	r.require(r.skipPrefix(prefix))
	for len(r.remainder) > 0 && r.remainder[0]-'0' <= 9 {
		number, r.remainder = 10*number+uint64(r.remainder[0]-'0'), r.remainder[1:]
		r.require(number > 0 && number < 1e9)
	}
	r.require(number > 0)
	return number
}
