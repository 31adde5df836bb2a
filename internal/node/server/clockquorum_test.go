package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (f *fixture) loseClockQuorum(clockError time.Duration) {
	for _, node := range f.Nodes {
		node.LoseClockQuorum(clockError)
	}
}

func TestDeadlineDoesNotPassByOneClock(t *testing.T) {
	f := newFixture(t, 1)
	f.loseClockQuorum(4 * time.Minute)
	request := f.newRequest(agent, "PUT", walletPath+"/payments/order", f.newPayment("order", api.Dollar))
	request.Header.Set(api.HeaderDeadline, fmt.Sprint(time.Now().Add(time.Minute).UnixMilli()))
	f.expectAnswer(503, request, "unavailable")
}

func TestTransactionDoesNotExpireByOneClock(t *testing.T) {
	f := newFixture(t, 1)
	f.pay(200, "order", api.Dollar)
	f.loseClockQuorum(4 * time.Minute)
	if answer := f.pay(200, "order", api.Dollar); strings.Contains(answer.body, "transaction_expired") {
		t.Errorf("the answer is %s, expected no transaction_expired", answer.body)
	}
}

func TestSessionDoesNotExpireByOneClock(t *testing.T) {
	slowtest.SkipIfShort(t)
	f, phone, now := newFixture(t, 1), passkeytest.NewES256("phone"), time.Now().UnixMilli()
	connected := must(client.Connect(t.Context(), client.Config{URLs: []string{f.entry.URL}, ClusterID: f.ID, RootCAs: f.RootCAs, Timeout: time.Second}))
	defer connected.Close()
	f.loseClockQuorum(4 * time.Minute)
	_, err := connected.WithPasskey(client.PasskeyCaller{
		Key: phone.Passkey.ComputeKey(), ReadTimestamp: now, SessionProof: phone.ProveSession(f.ID, "acme", now, now+time.Minute.Milliseconds()).Encode(),
	}).GetDirectory(t.Context(), "acme")
	if problem, _ := errors.AsType[*api.Problem](err); err == nil || problem != nil && problem.Code == api.ProblemUnauthenticated {
		t.Errorf("the error is %v, expected an unavailable cluster", err)
	}
}
