package logformat

import (
	"bytes"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/cuvane/cuvane/api"
)

// A canonical payment body is compact JSON with its keys in the order below, an amount without
// leading zeros, an address as api.Address prints it, and no escapes. Its fields determine its
// bytes, so the log stores the fields and signers rebuild the body to verify the agent's signature.
const (
	beforePayee       = `{"intent":{"asset":"USDC","payee":"`
	beforeAmount      = `","amount":"`
	beforeDescription = `","description":"`
	beforeTransaction = `"},"transaction":"`
	afterTransaction  = `"}`
)

var strictBase64 = base64.StdEncoding.Strict()

// cutValue removes prefix from the start of body and returns what precedes the next quote.
func cutValue(body []byte, prefix string) (value, remainder []byte, found bool) {
	if len(body) < len(prefix) || string(body[:len(prefix)]) != prefix {
		return nil, body, false
	}
	size := bytes.IndexByte(body[len(prefix):], '"')
	if size <= 0 {
		return nil, body, false
	}
	return body[len(prefix):][:size], body[len(prefix)+size:], true
}

// parseCanonicalBody sets r's fields and returns true if body is a canonical payment body.
func (r *Request) parseCanonicalBody(body []byte) bool {
	payeeText, body, hasPayee := cutValue(body, beforePayee)
	amountText, body, hasAmount := cutValue(body, beforeAmount)
	description, body, _ := cutValue(body, beforeDescription)
	transactionText, body, hasTransaction := cutValue(body, beforeTransaction)
	if !hasPayee || !hasAmount || !hasTransaction || string(body) != afterTransaction {
		return false
	}
	payee, err := api.ParseAddress(string(payeeText))
	// Base58 has one spelling for each value, and hexadecimal has several.
	if err != nil || payee.Chain == api.ChainBase && payee.String() != string(payeeText) {
		return false
	}
	amount, err := api.ParseAmount(string(amountText))
	whole, fraction, _ := bytes.Cut(amountText, []byte("."))
	if err != nil || len(whole) > 1 && whole[0] == '0' {
		return false
	}
	transaction, err := strictBase64.AppendDecode(nil, transactionText)
	// The length differs if the decoder skipped line breaks.
	if err != nil || strictBase64.EncodedLen(len(transaction)) != len(transactionText) {
		return false
	}
	r.Intent = api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount, Description: string(description)}
	r.Transaction, r.amountDecimals = transaction, uint8(len(fraction))
	return r.hasCanonicalIntent()
}

// hasCanonicalIntent reports whether the body built from r parses back to r's intent. Without this
// check a leader could split a signed body into other fields than its agent meant.
func (r *Request) hasCanonicalIntent() bool {
	unitByDecimals := [...]api.Amount{1_000_000, 100_000, 10_000, 1_000, 100, 10, 1}
	needsEscape := func(character rune) bool { return character < ' ' || character == '"' || character == '\\' }
	intent := &r.Intent
	return intent.Payee.Chain != 0 && intent.Amount > 0 &&
		int(r.amountDecimals) < len(unitByDecimals) && intent.Amount%unitByDecimals[r.amountDecimals] == 0 &&
		len(intent.Description) <= api.MaxDescriptionSize && utf8.ValidString(intent.Description) &&
		!strings.ContainsFunc(intent.Description, needsEscape)
}

func (r *Request) appendCanonicalBody(body []byte) []byte {
	body, _ = r.Intent.Payee.AppendText(append(body, beforePayee...))
	body, _ = r.Intent.Amount.AppendText(append(body, beforeAmount...))
	body = body[:len(body)-api.AmountDecimals+int(r.amountDecimals)]
	if r.amountDecimals == 0 {
		body = body[:len(body)-len(".")]
	}
	if r.Intent.Description != "" {
		body = append(append(body, beforeDescription...), r.Intent.Description...)
	}
	body = strictBase64.AppendEncode(append(body, beforeTransaction...), r.Transaction)
	return append(body, afterTransaction...)
}

// IsParsable reports whether ParseRequest accepts the body that the fields of a canonical request
// determine. Only the transaction of a decoded CompactPayment can make it too large.
func (r *Request) IsParsable() bool {
	const maxOtherSize = 256 + api.MaxDescriptionSize
	return strictBase64.EncodedLen(len(r.Transaction)) <= api.MaxPaymentBodySize-maxOtherSize ||
		len(r.appendCanonicalBody(nil)) <= api.MaxPaymentBodySize
}
