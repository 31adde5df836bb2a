package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestExpiredCommandThatNeverRanGetsADefiniteRejection(t *testing.T) {
	f := newFixture(t, 1)
	body := string(must(api.Encode(f.newPayment("order", 1))))
	sendExpired := func() string {
		request := f.newRequest(nil, "PUT", walletPath+"/payments/order", body)
		f.sign(request, agent, time.Now().Add(-time.Hour), body)
		return f.expectAnswer(401, request, "cluster_time").body
	}
	if answer := sendExpired(); !strings.Contains(answer, `"unexecuted":true`) {
		t.Errorf("the answer %s to an unused request ID is not definite", answer)
	}
	f.expect(200, agent, "PUT", walletPath+"/payments/order", body)
	if answer := sendExpired(); strings.Contains(answer, "unexecuted") {
		t.Errorf("the answer %s denies the effect of a payment that exists", answer)
	}
}
