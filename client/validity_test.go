package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestDryRunIsSkippedOnlyIfNoAllowedClockErrorMatters(t *testing.T) {
	limits := chain.Limits{MaxValidity: time.Hour}
	for validity, expected := range map[time.Duration]bool{
		api.MaxClockSkew:                           false,
		api.MaxClockSkew + time.Second:             true,
		time.Hour - api.MaxClockSkew:               true,
		time.Hour - api.MaxClockSkew + time.Second: false,
	} {
		if actual := isAlwaysValid(authorizationBuilder{validity: validity}, limits); actual != expected {
			t.Errorf("isAlwaysValid = %t for validity %s, expected %t", actual, validity, expected)
		}
	}
}

func TestAuthorizationThatExpiresByTheClusterClockIsRebuilt(t *testing.T) {
	expired := &InvalidTransactionError{Reason: api.Reason{Code: api.ReasonTransactionInvalid}}
	problem := api.NewProblem(api.ProblemInvalidRequest, "send fresh bytes")
	address, err := api.ParseAddress("0x" + strings.Repeat("11", 20))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		rejection       error
		validity, delay time.Duration
		isRebuilt       bool
	}{
		{expired, 30 * time.Second, 16 * time.Second, true},
		{problem, 30 * time.Second, 16 * time.Second, true},
		{newUnknownOutcomeError(problem), 30 * time.Second, 16 * time.Second, true},
		{expired, 30 * time.Second, time.Second, false},
		{problem, defaultAuthorizationValidity, 16 * time.Second, false},
		{&InvalidTransactionError{Reason: api.Reason{Code: api.ReasonFeeLimitExceeded}}, 30 * time.Second, 16 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			wallet := &Wallet{client: &Client{session: &session{timeout: time.Minute}}, address: address}
			builder := authorizationBuilder{validity: c.validity, chain: evm.New(cluster.NewDefaultBaseSettings())}
			var buildCount int
			_, err := wallet.repeatSubmission(t.Context(), func(ctx context.Context, _ int64) (*api.Payment, error) {
				transaction, err := builder.BuildTransaction(ctx, address, "order", api.Intent{Asset: api.AssetUSDC, Payee: address, Amount: 1})
				if err != nil {
					t.Fatal(err)
				}
				buildCount++
				return wallet.runUntilExpiry(ctx, transaction, func(context.Context) (*api.Payment, error) {
					if buildCount > 1 {
						return &api.Payment{Status: api.StatusSigned}, nil
					}
					time.Sleep(c.delay)
					return nil, c.rejection
				})
			})
			if c.isRebuilt && err != nil || !c.isRebuilt && !errors.Is(err, c.rejection) {
				t.Errorf("case %+v: the error is %v after %d builds", c, err, buildCount)
			}
		})
	}
}
