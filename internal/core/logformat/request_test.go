package logformat

import (
	"bytes"
	"encoding/base64"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

const (
	paymentTarget = "/v1/businesses/acme/wallets/w:1/payments/order-17"
	solanaPayee   = "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v"
	basePayee     = "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913"
)

func formatPaymentBody(payee, amount, suffix string) string {
	return `{"intent":{"asset":"USDC","payee":"` + payee + `","amount":"` + amount + `"` + suffix + `},"transaction":"AQID"}`
}

// paymentBodies maps valid bodies to whether they are canonical.
var paymentBodies = map[string]bool{
	formatPaymentBody(solanaPayee, "12", ""):                             true,
	formatPaymentBody(solanaPayee, "120.50", ""):                         true,
	formatPaymentBody(basePayee, "0.000001", `,"description":"café <3"`): true,
	formatPaymentBody(strings.Repeat("1", 32), "1.000000", ""):           true,
	formatPaymentBody(strings.ToLower(basePayee), "1", ""):               false,
	formatPaymentBody(solanaPayee, "012", ""):                            false,
	formatPaymentBody(solanaPayee, "1", `,"description":""`):             false,
	formatPaymentBody(solanaPayee, "1", `,"description":"a\"b"`):         false,
	formatPaymentBody(solanaPayee, "1", " "):                             false,
}

func parseTestRequest(method, target, body string) (*Request, error) {
	return ParseRequest(method, target, api.Key{1}, 1_800_000_000_000, [64]byte{2}, []byte(body))
}

func TestParseRequestTakesIDsFromTheTarget(t *testing.T) {
	payment := formatPaymentBody(solanaPayee, "1", "")
	decision := `{"decision":"reject","intent":{"asset":"USDC","payee":"` + solanaPayee + `","amount":"1"}}`
	walletPolicy := `{"version":1,"agents":[],"payees":[],"per_payment_limit":"1","daily_cap":"1"}`
	for _, c := range []struct {
		method, path, body string
		kind               RequestKind
		ids                string
	}{
		{"PUT", "freeze", `{"version":1,"admins":[]}`, PutBusiness, "freeze//"},
		{"POST", "b/freeze", "", FreezeBusiness, "b//"},
		{"POST", "b/wallets", `{"wallets":[{"id":"w","chain":"solana","policy":` + walletPolicy + `}]}`, CreateWallets, "b//"},
		{"PUT", "b/wallets/policy/policy", walletPolicy, PutWalletPolicy, "b/policy/"},
		{"POST", "b/wallets/w/freeze", "{}", FreezeWallet, "b/w/"},
		{"PUT", "b/wallets/w%3A1/payments/%72?x=/", payment, PutPayment, "b/w:1/r"},
		{"POST", "b/wallets/w/payments/r/approvals", decision, DecidePayment, "b/w/r"},
		{"DELETE", "b/wallets/w/payments/r", "", CancelPayment, "b/w/r"},
	} {
		target := "/v1/businesses/" + c.path
		r, err := parseTestRequest(c.method, target, c.body)
		if err != nil {
			t.Fatalf("%s: %v", target, err)
		}
		if ids := r.Business + "/" + r.Wallet + "/" + r.RequestID; r.Kind != c.kind || ids != c.ids {
			t.Errorf("%s has kind %d and IDs %s, expected %d and %s", target, r.Kind, ids, c.kind, c.ids)
		}
		checkSigningText(t, r, c.method, target, c.body)
	}
}

func checkSigningText(t *testing.T, r *Request, method, target, body string) {
	t.Helper()
	expected := api.AppendSigningText(nil, api.Hash{9}, method, target, r.Timestamp, []byte(body))
	if actual := r.AppendSigningText(nil, cluster.ID{9}); !bytes.Equal(actual, expected) {
		t.Fatalf("signing text for body %q is %q, expected %q", body, actual, expected)
	}
}

func TestParseRequestNamesTheProblem(t *testing.T) {
	for _, c := range []struct{ method, target, body, expected string }{
		{"GET", paymentTarget, "", "not_found"},
		{"PUT", paymentTarget + "/", "", "not_found"},
		{"PUT", paymentTarget + "%2Fx", "", `invalid_request: request_id "order-17/x"`},
		{"PUT", "/v1/businesses/%zz", "", `invalid_request: business "%zz"`},
		{"PUT", "/v1/businesses/", "", `invalid_request: business ""`},
		{"PUT", paymentTarget + "?" + strings.Repeat("a", MaxTargetSize), "", "invalid_request: path and query"},
		{"PUT", paymentTarget, formatPaymentBody(solanaPayee, "0", ""), "invalid_request: intent: amount"},
		{"PUT", paymentTarget, strings.Repeat(" ", api.MaxPaymentBodySize+1), "too_large"},
		{"PUT", paymentTarget + "?valid_until=2027-01-01", formatPaymentBody(solanaPayee, "1", ""), `invalid_request: valid_until "2027-01-01"`},
		{"PUT", paymentTarget + "?a=b&valid_until=1", formatPaymentBody(solanaPayee, "1", ""), `invalid_request: valid_until "1" must be the only`},
		{"DELETE", paymentTarget, "x", `invalid_request: body "x" must be empty`},
	} {
		_, err := parseTestRequest(c.method, c.target, c.body)
		if problem, ok := errors.AsType[*api.Problem](err); !ok || !strings.HasPrefix(problem.Error(), c.expected) {
			t.Errorf("%s %.80s: error is %v, expected a problem that starts with %s", c.method, c.target, err, c.expected)
		}
	}
}

func TestCanonicalBodies(t *testing.T) {
	for body, expected := range paymentBodies {
		if r, err := parseTestRequest("PUT", paymentTarget, body); err != nil || r.IsCanonical() != expected {
			t.Errorf("%s: error is %v, expected none and IsCanonical() = %t", body, err, expected)
		}
	}
}

// FuzzPaymentBody checks that the fast path accepts only what api.Decode does, with the same
// result, and that the log form keeps the signed text.
func FuzzPaymentBody(f *testing.F) {
	for body := range paymentBodies {
		f.Add(body)
		f.Add(strings.Replace(body, "AQID", "AQ\nID", 1))
		f.Add(strings.Replace(body, `AQID"`, `AQID","payee_wallet":"a"`, 1))
	}
	f.Fuzz(func(t *testing.T, body string) {
		var expected api.PaymentRequest
		expectedErr := api.Decode([]byte(body), &expected)
		r, err := parseTestRequest("PUT", paymentTarget, body)
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("ParseRequest returned %v, and api.Decode %v", err, expectedErr)
		}
		if err != nil {
			return
		}
		if r.Intent != expected.Intent || !bytes.Equal(r.Transaction, expected.Transaction) || r.PayeeWallet != expected.PayeeWallet {
			t.Fatalf("request is %+v, expected %+v", r, expected)
		}
		checkSigningText(t, r, "PUT", paymentTarget, body)
		if r.IsCanonical() {
			d := codec.NewDecoder(AppendCompactPayment(nil, r, r.Transaction)[1:])
			decoded := readCompactPayment(&d)
			if decoded.Request.Transaction = decoded.Transaction; d.Finish() != nil || !reflect.DeepEqual(&decoded.Request, r) {
				t.Fatalf("log form decodes to %+v with error %v, expected %+v", decoded.Request, d.Err(), r)
			}
		}
	})
}

// FuzzPaymentQuery checks that the log accepts every query, and that the compact form keeps the signed text.
func FuzzPaymentQuery(f *testing.F) {
	for _, value := range []string{"1800000035000", "1", "0", "01", "+1", "-1", "", "1&a=b", "9223372036854775807", "9223372036854775808"} {
		f.Add("valid_until=" + value)
	}
	f.Fuzz(func(t *testing.T, query string) {
		target, body := paymentTarget+"?"+query[:min(len(query), 100)], formatPaymentBody(solanaPayee, "1", "")
		r, err := (&SignedCall{Kind: PutPayment, Target: target, Timestamp: 1_800_000_000_000, Body: []byte(body)}).Parse()
		if err != nil {
			t.Fatal(err)
		}
		if checkSigningText(t, r, "PUT", target, body); !r.IsCanonical() {
			return
		}
		entry := EncodeEntry(0, AppendCompactPayment(nil, r, r.Transaction))
		commands, err := new(CommandDecoder).DecodeCommands(entry)
		if err != nil || commands[0].(*CompactPayment).Request.ValidUntil != r.ValidUntil {
			t.Fatalf("the log form decodes to %+v with error %v, expected %+v", commands, err, r)
		}
		entry[0] = byte(EntryVersion3)
		if _, err := new(CommandDecoder).DecodeCommands(entry); err == nil {
			t.Fatal("entry version 3 accepts the compact form of a query")
		}
	})
}

func BenchmarkPayment(b *testing.B) {
	body := []byte(strings.Replace(formatPaymentBody(solanaPayee, "12.5", ""), "AQID", base64.StdEncoding.EncodeToString(make([]byte, 270)), 1))
	var r *Request
	b.Run("ParseRequest", func(b *testing.B) {
		for b.Loop() {
			r, _ = ParseRequest("PUT", paymentTarget, api.Key{}, 0, [64]byte{}, body)
		}
	})
	b.Run("AppendSigningText", func(b *testing.B) {
		var text []byte
		for b.Loop() {
			text = r.AppendSigningText(text[:0], cluster.ID{})
		}
	})
}
