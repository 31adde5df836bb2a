package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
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
