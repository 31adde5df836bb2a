package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestUnfreezeDoesNotLiftAFreezeThatIsRepeatedDuringTheCall(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	var putCount atomic.Int64
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut && putCount.Add(1) == 1 {
			must(f.admin.FreezeWallet(ctx, "acme", "travel"))
		}
		return forward()
	})
	_, err := f.admin.PutWalletPolicy(ctx, "acme", "travel", f.newPolicy(3))
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemVersionConflict {
		t.Errorf("the error is %v, expected a version_conflict", err)
	}
}

func TestUnfreezeLiftsAnEarlierRepeatedFreezeDespiteAFailedAttempt(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	var putCount atomic.Int64
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut && putCount.Add(1) == 1 {
			return newProblemReply(api.ProblemUnavailable)
		}
		answer := forward()
		if answer.status != http.StatusConflict {
			return answer
		}
		return editReply(answer, func(problem *api.Problem) { problem.FreezeAgeMilliseconds += time.Hour.Milliseconds() })
	})
	if _, err := f.admin.PutWalletPolicy(ctx, "acme", "travel", f.newPolicy(3)); err != nil {
		t.Error(err)
	}
}
