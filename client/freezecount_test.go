package client_test

import (
	"errors"
	"net/http"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestFreezeThatOvertakesAVoteStopsItsWithdrawal(t *testing.T) {
	f, withdrawal := newFixture(t), api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}
	freeze := sync.OnceFunc(func() { must(f.admin.FreezeBusiness(t.Context(), "acme")) })
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut {
			freeze()
		}
		return forward()
	})
	for _, err := range []error{
		f.admin.AuthorizeWithdrawal(t.Context(), "acme", "travel", "exit", withdrawal),
		f.admin.WithFreezeCount(0).AuthorizeWithdrawal(t.Context(), "acme", "travel", "exit", withdrawal),
	} {
		if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemVersionConflict {
			t.Errorf("the error of a vote from before the freeze is %v, expected %s", err, api.ProblemVersionConflict)
		}
	}
	if err := f.admin.AuthorizeWithdrawal(t.Context(), "acme", "travel", "exit", withdrawal); err != nil {
		t.Errorf("a vote after the freeze failed: %v", err)
	}
}
