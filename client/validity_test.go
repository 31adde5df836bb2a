package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestAuthorizationFollowsTheClusterClock(t *testing.T) {
	address, err := api.ParseAddress("0x" + strings.Repeat("11", 20))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ clusterOffset, validity, expectedExpiry, expectedLifetime time.Duration }{
		{time.Minute, 10 * time.Second, 70 * time.Second, 8 * time.Second},
		{-time.Minute, 3 * time.Second, -57 * time.Second, 3 * time.Second},
		{time.Hour, time.Minute, api.MaxClockSkew + time.Minute, defaultTransactionLifetime},
		{-time.Hour, time.Minute, -api.MaxClockSkew + time.Minute, defaultTransactionLifetime},
	} {
		synctest.Test(t, func(t *testing.T) {
			wallet := &Wallet{client: &Client{session: &session{transactionLifetime: defaultTransactionLifetime}}, address: address}
			clock := &wallet.client.clusterClock
			clock.recordTime(time.Now().Add(c.clusterOffset).UnixMilli())
			builder := authorizationBuilder{validity: c.validity, chain: evm.New(cluster.NewDefaultBaseSettings()), clock: clock}
			transaction, err := builder.BuildTransaction(t.Context(), address, "order", api.Intent{Asset: api.AssetUSDC, Payee: address, Amount: 1})
			if err != nil {
				t.Fatal(err)
			}
			terms, err := evm.DecodeReplayTerms(transaction)
			if err != nil {
				t.Fatal(err)
			}
			expiry, lifetime := time.Until(time.Unix(int64(terms.Authorization.ValidBefore), 0)), wallet.computeLifetime(transaction, clock.estimateTime())
			if expiry != c.expectedExpiry || lifetime != c.expectedLifetime {
				t.Errorf("%+v: validBefore is %s ahead, and the lifetime is %s", c, expiry, lifetime)
			}
		})
	}
}

// Each probe can cost a rejection, so an edit must cause only one.
func TestEditCausesOneProbeOfTheValidityLimit(t *testing.T) {
	hint := &validityHint{limit: time.Minute, policyVersion: 1}
	for i, step := range []struct {
		policyVersion uint64
		expected      time.Duration
	}{{1, time.Minute}, {2, 0}, {2, time.Minute}, {1, time.Minute}} {
		hint.recordCall(time.Minute, time.Minute, &api.Payment{PolicyVersion: api.PolicyVersion{Wallet: step.policyVersion}})
		if limit := hint.selectLimit(); limit != step.expected {
			t.Errorf("step %d: selectLimit = %s, expected %s", i, limit, step.expected)
		}
	}
}
