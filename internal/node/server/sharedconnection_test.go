package server_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// Behind a proxy, every caller has the same address, and a connection that has carried a valid call.
func TestSignedBodyHashPassesAFullBudgetOfItsConnection(t *testing.T) {
	f := newFixture(t, 0)
	f.entry.Server.FillBodies("127.0.0.1")
	body := string(must(api.Encode(newWalletPolicy(2)))) + largePadding
	expectStatus := func(status int, key ed25519.PrivateKey) {
		f.expect(200, admin, "GET", businessPath, nil)
		request := f.newRequest(key, "PUT", walletPath+"/policy", body)
		request.Header.Set(api.HeaderBodyHash, fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
		f.expectAnswer(status, request)
	}
	expectStatus(429, unauthorized)
	expectStatus(200, admin)
}
