package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (f *fixture) getPlatform() *client.Client {
	return f.admin.WithKey(client.PrivateKey(f.nodes.PlatformKey))
}

func newSortedAddresses(start, count int) (addresses []api.Address) {
	for number := range count {
		addresses = append(addresses, api.Address{Chain: api.ChainSolana, Bytes: sha256.Sum256(fmt.Append(nil, start+number))})
	}
	return denylist.New(addresses).ListAddresses()
}

func TestFalseReadCannotAcknowledgeDeniedPayees(t *testing.T) {
	f, payees := newFixture(t), []api.Address{payee}
	forged := string(must(api.Encode(api.DeniedPayees{Count: 1, Hash: denylist.New(payees).ComputeHash(), Payees: payees})))
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodGet && request.URL.Path == "/v1/shards/0/denied-payees" {
			return reply{status: http.StatusOK, body: forged}
		}
		return forward()
	})
	if err := f.getPlatform().ReplaceDeniedPayees(t.Context(), payees); err == nil {
		t.Error("ReplaceDeniedPayees acknowledged a list that the cluster lacks")
	}
}

func TestRestrictionsNeedReceipts(t *testing.T) {
	f := newFixture(t)
	var forgesNextChange atomic.Bool
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method != http.MethodGet && forgesNextChange.Swap(false) {
			return reply{status: http.StatusOK, body: "{}"}
		}
		return forward()
	})
	expectRefusal := func(err error, expected api.ReasonCode) {
		result := must(f.agent.CheckPayment(t.Context(), "acme", "travel", api.CheckRequest{Intent: newIntent(1)}))
		if err != nil || result.Allowed || result.Reason.Code != expected {
			t.Errorf("the change returned %v and the dry run %+v, expected %s", err, result, expected)
		}
	}
	forgesNextChange.Store(true)
	expectRefusal(f.getPlatform().UpdateDeniedPayees(t.Context(), []api.Address{payee}, nil), api.ReasonPayeeDenied)
	forgesNextChange.Store(true)
	expectRefusal(f.getPlatform().SuspendBusiness(t.Context(), "acme", ""), api.ReasonBusinessSuspended)
}

func TestInterruptedReplacementOfAFullListResumes(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	platform, next := f.getPlatform(), newSortedAddresses(3*api.MaxDeniedPayeesPerChange, api.MaxDeniedPayees)
	must(0, platform.ReplaceDeniedPayees(t.Context(), newSortedAddresses(0, api.MaxDeniedPayees)))
	if problem, isProblem := errors.AsType[*api.Problem](platform.UpdateDeniedPayees(t.Context(), next, nil)); !isProblem || problem.Code != api.ProblemInvalidRequest {
		t.Errorf("an addition beyond the limit returned %v", problem)
	}
	var hasFirstPart atomic.Bool
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method != http.MethodPut {
			return forward()
		}
		if hasFirstPart.Load() {
			return newProblemReply(api.ProblemForbidden)
		}
		answer := forward()
		hasFirstPart.Store(answer.status == http.StatusOK)
		return answer
	})
	if err := platform.ReplaceDeniedPayees(t.Context(), next); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the interrupted replacement returned %v, expected ErrOutcomeUnknown", err)
	}
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply { return forward() })
	must(0, platform.ReplaceDeniedPayees(t.Context(), next))
	if !slices.Equal(must(platform.GetDeniedPayees(t.Context())).Payees, next) {
		t.Error("the list differs from the replacement")
	}
}
