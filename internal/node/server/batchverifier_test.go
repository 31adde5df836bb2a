package server

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestOnlyTheVerifiedRequestSkipsVerification(t *testing.T) {
	const target = "/v1/businesses/acme/wallets/travel/payments/order"
	s, key := new(Server), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	payment := api.PaymentRequest{Intent: api.Intent{Asset: "USDC", Payee: api.Address{Chain: api.ChainSolana}, Amount: 1}, Transaction: []byte{1}}
	body, err := api.Encode(payment)
	if err != nil {
		t.Fatal(err)
	}
	signature := [64]byte(ed25519.Sign(key, api.AppendSigningText(nil, s.clusterID, "PUT", target, 1, body)))
	for _, test := range []struct {
		callTimestamp, requestTimestamp int64
		expected                        bool
	}{{1, 1, true}, {2, 2, false}, {1, 2, false}} {
		c := &call{method: "PUT", target: target, key: api.Key(key.Public().(ed25519.PublicKey)), timestamp: test.callTimestamp, signature: signature, body: body}
		request, err := logformat.ParseRequest(c.method, c.target, c.key, test.requestTimestamp, c.signature, c.body)
		if err != nil {
			t.Fatal(err)
		}
		if s.verifyInBatch(c); s.isVerifiedInBatch(c, request) != test.expected {
			t.Errorf("%+v: isVerifiedInBatch returns %v", test, !test.expected)
		}
	}
}

func TestCachedRoleExpires(t *testing.T) {
	c, lifetime := &call{business: "acme", wallet: "travel"}, roleLifetime.Milliseconds()
	for now := range int64(100) {
		if hashRole(c, now*lifetime/100) == hashRole(c, now*lifetime/100+lifetime) {
			t.Fatalf("the hash at %d ms outlasts roleLifetime", now*lifetime/100)
		}
	}
}
