package server_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
)

const executedField = `"executed":true`

// copyRequest returns what a proxy sends after it has lost the answer to request.
func (f *fixture) copyRequest(request *http.Request) *http.Request {
	copied := request.Clone(f.t.Context())
	copied.Body = must(request.GetBody())
	return copied
}

func (f *fixture) expectUnexecuted(status int, request *http.Request) {
	f.t.Helper()
	if answer := f.expectAnswer(status, request); strings.Contains(answer.body, executedField) {
		f.t.Errorf("a request that had no effect got %s", answer.body)
	}
}

func TestResentRequestIsReportedAsExecuted(t *testing.T) {
	const withdrawalPath = walletPath + "/withdrawals/exit"
	f := newFixture(t, 1)
	f.pay(202, "approved", 200*api.Dollar)
	f.pay(202, "canceled", 200*api.Dollar)
	creation := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: "new", Chain: api.ChainSolana, Policy: newWalletPolicy(1)}}}
	edit := f.newRequest(admin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	requests := []*http.Request{
		edit,
		f.newRequest(admin, "PUT", walletPath+"/policy", newLargeWalletPolicy(3)),
		f.newRequest(admin, "POST", businessPath+"/wallets", creation),
		f.newRequest(approver, "POST", walletPath+"/payments/approved/approvals", api.DecisionRequest{Decision: api.DecisionApprove, Intent: newIntent(200 * api.Dollar)}),
		f.newRequest(admin, "DELETE", walletPath+"/payments/canceled", nil),
		f.newRequest(admin, "PUT", withdrawalPath, api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(200)}),
		f.newRequest(admin, "PUT", withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: f.newPayment("exit", 200).Transaction}),
		f.newRequest(admin, "POST", businessPath+"/wallets/new/freeze", nil),
	}
	for _, request := range requests {
		f.expectAnswer(200, f.copyRequest(request))
	}
	f.expectAnswer(409, f.copyRequest(edit), executedField)

	rejected := f.newRequest(secondAdmin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	for range 2 {
		f.expectUnexecuted(409, f.copyRequest(rejected))
	}

	f.expect(200, secondAdmin, "PUT", businessPath, api.BusinessPolicy{Version: 2, Admins: listPublicKeys(secondAdmin), Approvers: listPublicKeys(unauthorized)})
	for _, request := range requests {
		f.expectAnswer(403, f.copyRequest(request), executedField)
	}
}

func TestResentVoteIsReportedAsExecuted(t *testing.T) {
	f := newFixture(t, 0)
	policy := newBusinessPolicy(3)
	policy.AdminQuorum, policy.BaseVersion = 2, 2
	f.expect(200, secondAdmin, "PUT", businessPath, newBusinessPolicy(2))
	f.expect(200, admin, "PUT", businessPath, policy)
	vote := f.newRequest(admin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	f.expectAnswer(202, f.copyRequest(vote))
	f.expect(200, secondAdmin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	f.expect(200, secondAdmin, "POST", walletPath+"/freeze", nil)
	f.expectAnswer(409, f.copyRequest(vote), executedField)
}

// A payment's record keeps only an approver's latest retraction and retracted approval.
func TestResentDecisionIsReportedAsExecutedAfterLaterOnes(t *testing.T) {
	f := newFixture(t, 1)
	f.pay(202, "order", 200*api.Dollar)
	var payment api.Payment
	signDecision := func(decision api.Decision) *http.Request {
		target := walletPath + "/payments/order/approvals?previous=" + payment.DecisionIDs[listPublicKeys(approver)[0]].String()
		return f.newRequest(approver, "POST", target, api.DecisionRequest{Decision: decision, Intent: newIntent(200 * api.Dollar)})
	}
	delayed := signDecision(api.DecisionReject)
	var decisions []*http.Request
	for i, decision := range slices.Repeat([]api.Decision{api.DecisionApprove, api.DecisionRetract}, 10) {
		decisions = append(decisions, signDecision(decision))
		must(0, json.Unmarshal([]byte(f.expectAnswer(200, f.copyRequest(decisions[i])).body), &payment))
	}
	f.expectUnexecuted(409, f.copyRequest(delayed))
	for _, decision := range decisions[:len(decisions)-1] {
		f.expectAnswer(409, f.copyRequest(decision), executedField)
	}
	f.expect(200, admin, "DELETE", walletPath+"/payments/order", nil)
	f.expect(200, admin, "PUT", businessPath, api.BusinessPolicy{Version: 2, Admins: listPublicKeys(admin), Approvers: listPublicKeys(unauthorized)})
	f.expectAnswer(403, f.copyRequest(decisions[0]), executedField)
	f.expectUnexecuted(403, delayed)
}

func TestLeaderChecksTheDeadlineOfAForwardedCall(t *testing.T) {
	f := newFixture(t, 1)
	request := f.newRequest(agent, "PUT", walletPath+"/payments/order", f.newPayment("order", api.Dollar))
	request.Header.Set(api.HeaderDeadline, "1")
	f.expectAnswer(408, request, "cluster_time")
	f.expect(404, agent, "GET", walletPath+"/payments/order", nil)
}

func TestExpiredTimestampIsReportedWithTheClusterTime(t *testing.T) {
	f := newFixture(t, 1)
	request := f.newRequest(nil, "POST", walletPath+"/freeze", nil)
	f.sign(request, admin, time.Now().Add(-api.MaxClockSkew-time.Second), "")
	f.expectAnswer(401, request, "cluster_time")
}
