package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestExpiredTimestampWithoutAnExecutedCopyIsARejection(t *testing.T) {
	f := newFixture(t)
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method != http.MethodPut {
			return forward()
		}
		return editReply(newProblemReply(api.ProblemUnauthenticated), func(problem *api.Problem) {
			problem.ClusterTime, problem.IsUnexecuted = getTimestamp(request)+(api.MaxClockSkew+time.Minute).Milliseconds(), true
		})
	})
	_, editErr := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
	_, paymentErr := f.wallet.StartPayment(t.Context(), "order", newIntent(1), transfer)
	for _, err := range []error{editErr, paymentErr} {
		if problem, _ := errors.AsType[*api.Problem](err); errors.Is(err, client.ErrOutcomeUnknown) || problem == nil || problem.Code != api.ProblemUnauthenticated {
			t.Errorf("the error is %v, expected a definite %s", err, api.ProblemUnauthenticated)
		}
	}
}
