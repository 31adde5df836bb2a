package client_test

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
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

func TestUnfreezeDoesNotLiftAVersionThatWasFrozenAfterTheEditStart(t *testing.T) {
	f := newFixture(t)
	ctx := client.WithEditStart(t.Context(), time.Now().Add(-time.Hour))
	must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	_, err := f.admin.PutWalletPolicy(ctx, "acme", "travel", f.newPolicy(3))
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemVersionConflict {
		t.Errorf("the error is %v, expected a version_conflict", err)
	}
}

// The latency of an answer reduces its age relative to the call's duration.
func TestUnfreezeResendsTheSameRequestAfterAnInsufficientAge(t *testing.T) {
	f := newFixture(t)
	must(f.admin.FreezeWallet(t.Context(), "acme", "travel"))
	var signatures sync.Map
	var conflictCount atomic.Int64
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		answer := forward()
		if answer.status != http.StatusConflict {
			return answer
		}
		conflictCount.Add(1)
		var age time.Duration
		if _, isCopy := signatures.LoadOrStore(request.Header.Get(api.HeaderSignature), true); isCopy {
			age = time.Hour
		}
		return editReply(answer, func(problem *api.Problem) { problem.FreezeAgeMilliseconds = age.Milliseconds() })
	})
	_, err := f.admin.PutWalletPolicy(client.WithEditStart(t.Context(), time.Now()), "acme", "travel", f.newPolicy(3))
	if err != nil || conflictCount.Load() < 2 {
		t.Errorf("the error is %v after %d conflicts, expected none after at least 2", err, conflictCount.Load())
	}
}
