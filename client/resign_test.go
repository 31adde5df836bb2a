package client

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestOnlyReadsAndPaymentsAreSignedAgain(t *testing.T) {
	now := time.Now()
	for request, expected := range map[*call]bool{{}: true, {isMutation: true, resolvesConflict: true}: true, {isMutation: true}: false} {
		if !request.needsSignature(time.Time{}, now) || request.needsSignature(now.Add(-2*resignInterval), now) != expected {
			t.Errorf("call %+v: expected a first signature, and a second one to be %t", request, expected)
		}
	}
}

// During a suspend, the timestamp ages while the monotonic clock of signedAt stands still.
func TestReadIsSignedAgainAfterASuspend(t *testing.T) {
	c, err := newClient(Config{URLs: []string{"https://node.invalid"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		timestampAge          time.Duration
		isMutation, isRetried bool
	}{{time.Hour, false, true}, {time.Hour, true, false}, {0, false, false}} {
		now := time.Now()
		e := &execution{client: c, request: &call{isMutation: test.isMutation, resolvesConflict: true}, signedAt: now}
		finished := &attempt{execution: e, err: api.NewProblem(api.ProblemUnauthenticated, "injected")}
		finished.response.credentials.timestamp = now.Add(-test.timestampAge).UnixMilli()
		finished.Evaluate()
		if (e.rejection == nil) != test.isRetried || e.request.needsSignature(e.signedAt, now) != test.isRetried {
			t.Errorf("%+v: rejection is %v and signedAt is %v", test, e.rejection, e.signedAt)
		}
	}
}
