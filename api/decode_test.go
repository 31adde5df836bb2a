package api_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
)

const (
	key          = `"3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"`
	payee        = `"EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v"`
	intent       = `{"asset":"USDC","payee":` + payee + `,"amount":"1.5"}`
	businessKeys = `"version":1,"admins":[` + key + `]`
	walletKeys   = `"version":1,"agents":[` + key + `],"payees":[` + payee + `],"per_payment_limit":"5","daily_cap":"9"`
	newWallet    = `{"id":"a","chain":"solana","policy":{` + walletKeys + `}}`
)

func createTargets() map[string]any {
	return map[string]any{
		"business": new(api.BusinessPolicy), "wallet": new(api.WalletPolicy), "payment": new(api.PaymentRequest),
		"check": new(api.CheckRequest), "decision": new(api.DecisionRequest), "create": new(api.CreateWalletsRequest),
	}
}

var validBodies = []struct{ target, body string }{
	{"business", `{` + businessKeys + `}`},
	{"business", ` {` + businessKeys + `,"admin_quorum":2,"approvers":null,"daily_cap":"0","payee_lists":{"b":[],"a":[` + payee + `]}}` + "\n"},
	{"wallet", `{` + walletKeys + `,"approvals":[{"above":"1","required":1}],"frozen":true,"max_fee_lamports":0,` +
		`"agent_expiry":{` + key + `:"2030-01-01T00:00:00Z"}}`},
	{"payment", `{"transaction":"AQI=","intent":` + intent + `}`},
	{"business", `{` + businessKeys + `,"monthly_cap":"0","groups":{"a":{},"b":{"daily_cap":"1","monthly_cap":"2"}}}`},
	{"wallet", `{` + walletKeys + `,"group":"a","internal_transfers":{"wallet_prefix":"team-"}}`},
	{"payment", `{"transaction":"AQI=","payee_wallet":"a","intent":` + intent + `}`},
	{"check", `{"intent":` + intent + `}`},
	{"check", `{"intent":` + strings.Replace(intent, "EPj", `\u0045Pj`, 1) + `}`},
	{"decision", `{"decision":"reject","intent":` + intent + `}`},
	{"create", `{"wallets":[` + newWallet + `]}`},
}

var invalidBodies = []struct{ target, body, expectedError string }{
	{"business", ``, `body is empty`},
	{"business", `{` + businessKeys + `,"groups":null}`, `groups: expected an object, got null`},
	{"business", `{` + businessKeys + `,"groups":{"a":null}}`, `expected an object, got null`},
	{"wallet", `{` + walletKeys + `,"group":""}`, `group: the value is empty`},
	{"wallet", `{` + walletKeys + `,"group":null}`, `group: expected a string, got null`},
	{"wallet", `{` + walletKeys + `,"internal_transfers":{"wallet_prefix":""}}`, `wallet_prefix: the value is empty`},
	{"payment", `{"transaction":"AQI=","payee_wallet":"a/b","intent":` + intent + `}`, `payee_wallet "a/b"`},
	{"check", `{"payee_wallet":"","intent":` + intent + `}`, `payee_wallet: the value is empty`},
	{"business", `null`, `expected an object, got null`},
	{"business", `{` + businessKeys, `invalid JSON at byte`},
	{"business", `{` + businessKeys + `}{}`, `unexpected "{}" after`},
	{"business", `{` + businessKeys + `,"dailycap":"1"}`, `unknown key "dailycap"`},
	{"business", `{` + businessKeys + `,"Daily_Cap":"1"}`, `unknown key "Daily_Cap"`},
	{"business", `{` + businessKeys + `,"daily_cap":null}`, `daily_cap: expected a string, got null`},
	{"business", `{` + businessKeys + `,"daily_cap":5}`, `daily_cap: expected a string, got 5`},
	{"business", `{` + businessKeys + `,"daily_cap":"1e3"}`, `daily_cap: amount "1e3"`},
	{"business", `{` + businessKeys + `,"daily_cap":"1","daily\u005fcap":"2"}`, `duplicate key "daily_cap"`},
	{"business", `{` + businessKeys + `,"admin_quorum":0}`, `admin_quorum: 0 must be at least 1`},
	{"business", `{` + businessKeys + `,"admin_quorum":null}`, `admin_quorum: expected an integer, got null`},
	{"business", `{` + businessKeys + `,"frozen":"no"}`, `frozen: expected true or false, got "no"`},
	{"business", `{` + businessKeys + `,"payee_lists":{"a":null}}`, `payee_lists["a"]: expected an array, got null`},
	{"business", `{` + businessKeys + `,"payee_lists":{"a":[` + payee + `,"]"]}}`, `payee_lists["a"][1]: address "]"`},
	{"business", `{` + businessKeys + `,"payee_lists":{"a":[[]]}}`, `payee_lists["a"][0]: expected a string, got [`},
	{"business", `{"version":1}`, `required key "admins" is missing`},
	{"business", `{"version":1,"admins":null}`, `admins: expected an array, got null`},
	{"business", `{"version":1,"admins":[null]}`, `admins[0]: expected a string, got null`},
	{"business", `{"version":-1}`, `version: -1 must be an integer from 0`},
	{"business", `{"version":1.0}`, `version: 1.0 must be an integer`},
	{"business", `{"admins":` + strings.Repeat("[", 100_000), `admins[0]: expected a string, got [`},
	{"wallet", `{` + walletKeys + `,"monthly_cap":null}`, `monthly_cap: expected a string, got null`},
	{"wallet", `{` + walletKeys + `,"payments_per_minute":4294967296}`, `payments_per_minute: 4294967296 must be`},
	{"wallet", `{` + walletKeys + `,"approvals":[{"above":"1"}]}`, `approvals[0]: required key "required" is missing`},
	{"wallet", `{` + walletKeys + `,"agent_expiry":{` + key + `:"soon"}}`, `time "soon"`},
	{"wallet", `{` + walletKeys + `,"agent_expiry":{` + key + `:"2030-01-01T00:00:00Z",` + strings.ToUpper(key) + `:""}}`, `duplicate key`},
	{"wallet", `{` + walletKeys + `,"agent_limits":null}`, `agent_limits: expected an object, got null`},
	{"wallet", `{` + walletKeys + `,"agent_limits":{` + key + `:{"total_cap":null}}}`, `.total_cap: expected a string, got null`},
	{"wallet", `{` + walletKeys + `,"unlisted_payees":{"daily_cap":"1"}}`, `unlisted_payees: required key "per_payment_limit" is missing`},
	{"wallet", `{` + walletKeys + `,"unlisted_payees":{"required_approvals":0}}`, `unlisted_payees.required_approvals: 0 must be at least 1`},
	{"payment", `{"intent":` + intent + `}`, `required key "transaction" is missing`},
	{"payment", `{"intent":` + intent + `,"transaction":"AQI"}`, `transaction: "AQI" must be standard, padded base64`},
	{"payment", `{"intent":` + intent + `,"transaction":"AQ\nI="}`, `must be standard, padded base64`},
	{"payment", strings.Repeat(" ", api.MaxPaymentBodySize+1), `body has 16385 bytes`},
	{"check", `{"intent":` + strings.Replace(intent, "USDC", "usdc", 1) + `}`, `intent: asset "usdc"`},
	{"check", `{"intent":` + strings.Replace(intent, "1.5", "0.0", 1) + `}`, `intent: amount "0.000000"`},
	{"check", `{"intent":{"description":"` + strings.Repeat("é", 513) + `",` + intent[1:] + `}`, `has 1026 bytes`},
	{"check", "{\"intent\":{\"description\":\"\xff\"}}", `intent.description: invalid JSON`},
	{"decision", `{"decision":"yes","intent":` + intent + `}`, `decision "yes"`},
	{"create", `{"wallets":[]}`, `wallets has 0 items`},
	{"create", `{"wallets":[` + strings.Repeat(newWallet+",", 1000) + newWallet + `]}`, `wallets has 1001 items`},
	{"create", `{"wallets":[` + newWallet + `,` + newWallet + `]}`, `wallets[1]: id "a" appears twice`},
	{"create", `{"wallets":[` + strings.Replace(newWallet, `"9"`, `null`, 1) + `]}`, `wallets[0].policy.daily_cap: expected a string`},
}

func TestDecodeAcceptsValidBodies(t *testing.T) {
	for _, test := range validBodies {
		if err := api.Decode([]byte(test.body), createTargets()[test.target]); err != nil {
			t.Errorf("Decode(%s) = %v", test.body, err)
		}
	}
}

func TestDecodeNamesFieldAndValue(t *testing.T) {
	for _, test := range invalidBodies {
		value := createTargets()[test.target]
		err := api.Decode([]byte(test.body), value)
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("Decode(%.200s) = %v, expected an error that contains %s", test.body, err, test.expectedError)
		}
		if !reflect.ValueOf(value).Elem().IsZero() {
			t.Errorf("Decode(%.200s) changed its destination to %+v", test.body, value)
		}
	}
}

// FuzzDecode checks that the JSON library reads an accepted body as the same value, and that the
// encoding of that value is accepted and stable.
func FuzzDecode(f *testing.F) {
	for _, test := range validBodies {
		f.Add([]byte(test.body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for name, value := range createTargets() {
			if api.Decode(body, value) != nil {
				continue
			}
			reference, decodedAgain := createTargets()[name], createTargets()[name]
			if err := json.Unmarshal(body, reference, json.RejectUnknownMembers(true)); err != nil {
				t.Fatalf("Decode accepted %q as %s, but json.Unmarshal = %v", body, name, err)
			}
			encoded := mustEncode(t, value)
			if err := api.Decode(encoded, decodedAgain); err != nil {
				t.Fatalf("Decode(%s) = %v", encoded, err)
			}
			for _, other := range []any{reference, decodedAgain} {
				if actual := mustEncode(t, other); !bytes.Equal(actual, encoded) {
					t.Fatalf("%q encodes as %s and as %s", body, encoded, actual)
				}
			}
		}
	})
}

func mustEncode(t *testing.T, value any) []byte {
	t.Helper()
	encoded, err := api.Encode(value)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}
