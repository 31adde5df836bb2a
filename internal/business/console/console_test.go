package console

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestWithdrawalIsNotUnusedIfARecoveryMayHaveLostItsPayment(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		policy   api.Change
		err      error
		expected api.Status
	}{
		"admin's freeze":                {policy: api.Change{Time: start, SentBy: []api.Key{{1}}}, expected: statusUnused},
		"earlier recovery":              {policy: api.Change{Time: start.Add(-time.Millisecond)}, expected: statusUnused},
		"recovery within the lifetime":  {policy: api.Change{Time: start}, expected: statusUnknown},
		"recovery after the lifetime":   {policy: api.Change{Time: start.Add(api.WithdrawalLifetime)}, expected: statusUnused},
		"error while reading a history": {err: context.DeadlineExceeded, expected: statusUnknown},
	} {
		statuses := []api.Status{api.StatusSigned, statusUnused}
		markLostWithdrawals([]api.Change{{Time: start}, {Time: start}}, statuses, func(yield func(api.Change, error) bool) { yield(test.policy, test.err) })
		if statuses[0] != api.StatusSigned || statuses[1] != test.expected {
			t.Errorf("%s: statuses are %v, expected [signed %s]", name, statuses, test.expected)
		}
	}
}

func TestQuotaProblemNamesTheRetryDelay(t *testing.T) {
	problem := describeError(&client.QuotaError{Problem: api.NewProblem(api.ProblemQuotaExceeded, "too many decisions"), RetryAfter: 5 * time.Minute})
	if problem.Code != api.ProblemQuotaExceeded || !strings.HasSuffix(problem.Detail, "too many decisions. Try again in 5m0s.") {
		t.Errorf("the problem is %v, expected quota_exceeded with its detail and retry delay", problem)
	}
}
