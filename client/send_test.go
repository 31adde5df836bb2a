package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestSendReportsExpiredOnlyWithoutAnotherSignature(t *testing.T) {
	f := newFixture(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"outcome":"expired"}`)
	}))
	defer server.Close()
	payment := must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	for name, test := range map[string]struct {
		alterList func(reply) reply
		expected  api.Outcome
	}{
		"no recovery": {func(list reply) reply { return list }, api.OutcomeExpired},
		"sealed before a recovery": {func(list reply) reply {
			list.body = strings.Replace(list.body, `"status":`, `"may_have_other_signature":true,"status":`, 1)
			return list
		}, api.OutcomeUnknown},
		"lost in a recovery": {func(reply) reply { return reply{status: http.StatusOK, body: `{"items":[]}`} }, api.OutcomeUnknown},
		"forbidden list":     {func(reply) reply { return newProblemReply(api.ProblemForbidden) }, api.OutcomeUnknown},
	} {
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if strings.HasSuffix(request.URL.Path, "/payments") {
				return test.alterList(forward())
			}
			return forward()
		})
		_, err := f.wallet.Deliver(t.Context(), payment, must(client.NewRelay(server.URL)))
		if unsettled, isUnsettled := errors.AsType[*client.UnsettledError](err); !isUnsettled || unsettled.Outcome != test.expected {
			t.Errorf("%s: Deliver returned %v, expected the outcome %s", name, err, test.expected)
		}
	}
}
