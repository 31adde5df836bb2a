package client_test

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

type testSigner struct {
	crypto.Signer
	sign func(message []byte) ([]byte, error)
}

func (s testSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.sign(message)
}

func TestSignerReplacesAKey(t *testing.T) {
	f := newFixture(t)
	config := f.config
	config.Signer = ed25519.PrivateKey(f.agentKey)
	if _, err := client.Connect(t.Context(), config); err == nil {
		t.Error("Connect accepts both a key and a signer")
	}
	config.Key = nil
	agent := must(client.Connect(t.Context(), config))
	defer agent.Close()
	wallet := must(agent.OpenWallet(t.Context(), "acme", "travel"))
	if payment := must(wallet.Pay(t.Context(), "order", newIntent(1), transfer)); payment.Status != api.StatusSigned {
		t.Errorf("the payment is %s", payment.Status)
	}
	if _, err := agent.WithSigner(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))); err == nil {
		t.Error("WithSigner accepts a P-256 key")
	}
}

func TestCallOfAFailingSignerIsNotSent(t *testing.T) {
	f := newFixture(t)
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPost {
			t.Errorf("%s was sent", request.URL)
		}
		return forward()
	})
	for _, sign := range []func([]byte) ([]byte, error){
		func([]byte) ([]byte, error) { return nil, context.DeadlineExceeded },
		func([]byte) ([]byte, error) { return []byte("short"), nil },
		func(message []byte) ([]byte, error) {
			return ed25519.Sign(ed25519.PrivateKey(f.agentKey), message), nil
		},
	} {
		admin := must(f.admin.WithSigner(testSigner{ed25519.PrivateKey(f.config.Key), sign}))
		if _, err := admin.CloseWallet(t.Context(), "acme", "travel"); !errors.Is(err, client.ErrSigner) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("CloseWallet = %v, expected only client.ErrSigner", err)
		}
	}
}
