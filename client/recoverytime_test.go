package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func (f *fixture) setRecoveryTime(recoveryTime uint64) {
	for _, node := range f.nodes.Nodes {
		node.RecoveryTime.Store(recoveryTime)
	}
}

func TestClientGetsNoAnswerFromALogBeforeAKnownRecovery(t *testing.T) {
	f := newFixture(t)
	f.setRecoveryTime(7)
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	config := f.config
	if config.RecoveryTimes = f.agent.GetRecoveryTimes(); len(config.RecoveryTimes) != 1 {
		t.Fatalf("the recovery times are %v, expected one", config.RecoveryTimes)
	}
	restarted := must(client.Connect(t.Context(), config))
	defer restarted.Close()
	f.setRecoveryTime(6)
	forward := func(forward func() reply) reply { return forward() }
	f.expectUnknownOutcome(t, "payment", forward, func(ctx context.Context) (any, error) {
		return f.wallet.Pay(ctx, "other", newIntent(1), transfer)
	})
	f.expectUnknownOutcome(t, "freeze", forward, func(ctx context.Context) (any, error) { return restarted.FreezeBusiness(ctx, "acme") })

	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply { return forward() })
	f.setRecoveryTime(8)
	_, err := restarted.GetPayment(t.Context(), "acme", "travel", "other", 0)
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Code != api.ProblemNotFound {
		t.Errorf("the read returned %v, expected %s", err, api.ProblemNotFound)
	}
}

func TestNodeCannotInventARecoveryTime(t *testing.T) {
	f := newFixture(t)
	f.setRecoveryTime(7)
	hasForged := false
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		answer := forward()
		if !hasForged {
			var problem api.Problem
			if err := json.Unmarshal([]byte(answer.body), &problem); err != nil {
				t.Error(err)
			}
			problem.Recovery.Time++
			hasForged, answer.body = true, string(must(api.Encode(problem)))
		}
		return answer
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	for shard, recoveryTime := range f.agent.GetRecoveryTimes() {
		if recoveryTime != 7 {
			t.Errorf("shard %d has recovery time %d, expected 7", shard, recoveryTime)
		}
	}
}

func TestCallWithoutARecoveryTimeRunsInARecoveredShard(t *testing.T) {
	f := newFixture(t)
	f.setRecoveryTime(7)
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		request.Header.Del(api.HeaderRecoveryTime)
		return forward()
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
}
