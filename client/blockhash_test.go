package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// countingBuilder uses staleBlockhash in its first transaction, and a random one in each later one.
type countingBuilder struct{ count atomic.Int64 }

var staleBlockhash = [32]byte(bytes.Repeat([]byte{7}, 32))

func (b *countingBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	builder := transfer
	if b.count.Add(1) == 1 {
		builder.GetBlockhash = func(context.Context) ([32]byte, error) { return staleBlockhash, nil }
	}
	return builder.BuildTransaction(ctx, wallet, requestID, intent)
}

func parseTime(unixMilliseconds string) time.Time {
	return time.UnixMilli(must(strconv.ParseInt(unixMilliseconds, 10, 64)))
}

// Each of four outages outlasts the bytes, which is more often than a call corrects them.
func TestOutageLeadsToAFreshBlockhash(t *testing.T) {
	slowtest.SkipIfShort(t)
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
			f, builder := newFixture(t), new(countingBuilder)
			f.agent.SetTransactionLifetime(1100 * time.Millisecond)
			f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
				if request.Method == http.MethodPut && request.URL.Query().Has(api.ValidUntilParameter) && builder.count.Load() <= 4 &&
					time.Now().Before(parseTime(request.URL.Query().Get(api.ValidUntilParameter))) {
					return newProblemReply(api.ProblemUnavailable)
				}
				return forward()
			})
			if bytes.Contains(must(sign(t.Context(), f, builder)).Transaction, staleBlockhash[:]) || builder.count.Load() <= 4 {
				t.Errorf("late bytes are signed after %d builds", builder.count.Load())
			}
		})
	}
}

func TestAbandonedBytesAreNotSignedAfterAPause(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.agent.SetClusterTime(time.Now().Add(time.Minute)) // The local clock is fast.
	must(f.agent.GetCluster(t.Context()))               // Connect makes the same call.
	ctx, cancel := context.WithCancel(t.Context())
	var abandoned atomic.Pointer[http.Request]
	f.intercept(func(_ int, request *http.Request, _ func() reply) reply {
		abandoned.Store(request.Clone(t.Context()))
		cancel()
		return reply{status: http.StatusGatewayTimeout}
	})
	body := api.PaymentRequest{Intent: newIntent(1), Transaction: must(transfer.BuildTransaction(ctx, f.wallet.PayerAddress(), "order", newIntent(1)))}
	if _, err := f.wallet.Pay(ctx, "order", body.Intent, client.PrebuiltTransaction(body.Transaction)); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("Pay = %v, expected ErrOutcomeUnknown", err)
	}
	time.Sleep(5100 * time.Millisecond) // The node resumes after the attempt's timeout, and reads the request from its socket.
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPut, f.nodes.Nodes[0].URL+abandoned.Load().RequestURI, bytes.NewReader(must(api.Encode(body)))))
	request.Header = abandoned.Load().Header
	if answer := roundTrip(&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: f.nodes.RootCAs}}, request); answer.status != http.StatusRequestTimeout {
		t.Errorf("the abandoned request got %d, expected 408: %s", answer.status, answer.body)
	}
}

// A request ID has one signature, so bytes whose answer is lost for longer than their lifetime cannot be replaced.
func TestPaymentThatWasSealedBeforeAPauseKeepsItsBytes(t *testing.T) {
	f, builder := newFixture(t), new(countingBuilder)
	sealed := must(f.wallet.Pay(t.Context(), "order", newIntent(1), builder))
	retried := must(f.wallet.Pay(t.Context(), "order", newIntent(1), builder))
	if !bytes.Equal(retried.Transaction, sealed.Transaction) || !bytes.Equal(retried.Signature, sealed.Signature) {
		t.Error("the retry returned another transaction or signature")
	}
	if signed := must(f.agent.GetWallet(t.Context(), "acme", "travel")).Budget.Signed; signed != api.Dollar {
		t.Errorf("the wallet has signed %s, expected one dollar", signed)
	}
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
