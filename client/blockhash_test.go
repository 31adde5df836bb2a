package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestOutageLeadsToAFreshBlockhash(t *testing.T) {
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}
	for name, sign := range map[string]func(context.Context, *fixture, client.TransactionBuilder) (*api.Payment, error){
		"payment": func(ctx context.Context, f *fixture, builder client.TransactionBuilder) (*api.Payment, error) {
			return f.wallet.Pay(ctx, "order", newIntent(1), builder)
		},
		"withdrawal": func(ctx context.Context, f *fixture, builder client.TransactionBuilder) (*api.Payment, error) {
			return must(f.admin.OpenWallet(ctx, "acme", "travel")).Withdraw(ctx, "exit", withdrawal, builder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.agent.SetBlockhashLifetime(8 * time.Second)
			f.admin.SetBlockhashLifetime(8 * time.Second)
			var buildCount atomic.Int64
			f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
				if buildCount.Load() == 1 {
					return newProblemReply(api.ProblemUnavailable)
				}
				return forward()
			})
			builder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{byte(buildCount.Add(1))}, nil }}
			if _, err := sign(t.Context(), f, builder); err != nil {
				t.Error(err)
			}
		})
	}
}

// checkPaymentAfterPause returns an error if a request that the client has abandoned gets its transaction signed.
func (f *fixture) checkPaymentAfterPause(t *testing.T, omittedHeaders ...string) error {
	f.agent.SetBlockhashLifetime(8 * time.Second)
	var buildCount atomic.Int64
	var abandoned atomic.Pointer[http.Header]
	staleBuilder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }}
	stale := must(staleBuilder.BuildTransaction(t.Context(), f.wallet.Address(), "order", newIntent(1)))
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if buildCount.Load() != 1 || request.Method != http.MethodPut {
			return forward()
		}
		abandoned.Store(new(request.Header.Clone()))
		return reply{status: http.StatusGatewayTimeout}
	})
	builder := client.SolanaTransfer{GetBlockhash: func(ctx context.Context) ([32]byte, error) {
		if buildCount.Load() == 1 { // The node resumes, and reads the request that waited in its socket.
			body := must(api.Encode(api.PaymentRequest{Intent: newIntent(1), Transaction: stale}))
			request := must(http.NewRequestWithContext(ctx, http.MethodPut, f.nodes.Nodes[0].URL+"/v1/businesses/acme/wallets/travel/payments/order", bytes.NewReader(body)))
			request.Header = *abandoned.Load()
			for _, name := range omittedHeaders {
				request.Header.Del(name)
			}
			roundTrip(&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: f.nodes.RootCAs}}, request)
		}
		return [32]byte{byte(buildCount.Add(1))}, nil
	}}
	if bytes.Equal(must(f.wallet.Pay(t.Context(), "order", newIntent(1), builder)).Transaction, stale) {
		return errors.New("the abandoned transaction is signed instead of the fresh one")
	}
	return nil
}

func TestAbandonedBytesAreNotSignedAfterAPause(t *testing.T) {
	if err := newFixture(t).checkPaymentAfterPause(t); err != nil {
		t.Error(err)
	}
}

func TestAbandonedBytesFromAFastClockAreNotSignedAfterAPause(t *testing.T) {
	f := newFixture(t)
	f.agent.SetClusterTime(time.Now().Add(time.Minute))
	must(f.agent.GetCluster(t.Context())) // Connect makes the same call.
	if err := f.checkPaymentAfterPause(t); err != nil {
		t.Error(err)
	}
}

// The clients of earlier releases send no deadline.
func TestAbandonedBytesWithoutADeadlineAreNotSignedAfterAPause(t *testing.T) {
	knownbug.ExpectFailure(t, newFixture(t).checkPaymentAfterPause(t, api.HeaderDeadline))
}

// The first transaction is signed, but no answer arrives during its blockhash's lifetime.
func TestPaymentThatWasSealedBeforeAPauseHasAFreshBlockhash(t *testing.T) {
	f := newFixture(t)
	f.agent.SetBlockhashLifetime(8 * time.Second)
	staleBuilder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }}
	sealed := must(f.wallet.Pay(t.Context(), "order", newIntent(1), staleBuilder))
	var buildCount atomic.Int64
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		if buildCount.Load() == 1 {
			return reply{status: http.StatusGatewayTimeout}
		}
		return forward()
	})
	builder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{byte(buildCount.Add(1))}, nil }}
	var violation error
	if payment, err := f.wallet.Pay(t.Context(), "order", newIntent(1), builder); err == nil && bytes.Equal(payment.Transaction, sealed.Transaction) {
		violation = errors.New("the returned transaction has the expired blockhash")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestSlowClockMissesOneDeadline(t *testing.T) {
	f := newFixture(t)
	f.agent.SetClusterTime(time.Now().Add(-time.Minute))
	var missCount atomic.Int64
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		answer := forward()
		if answer.status == http.StatusRequestTimeout {
			missCount.Add(1)
		}
		return answer
	})
	must(f.wallet.Pay(t.Context(), "first", newIntent(1), transfer))
	if must(f.wallet.Pay(t.Context(), "second", newIntent(1), transfer)); missCount.Load() != 1 {
		t.Errorf("%d attempts missed their deadline, expected 1", missCount.Load())
	}
}
