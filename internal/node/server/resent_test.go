package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

const executedField = `"executed":true`

// copyRequest returns what a proxy sends after it has lost the answer to request.
func (f *fixture) copyRequest(request *http.Request) *http.Request {
	copied := request.Clone(f.t.Context())
	copied.Body = must(request.GetBody())
	return copied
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
		if answer := f.expectAnswer(409, f.copyRequest(rejected)); strings.Contains(answer.body, executedField) {
			t.Errorf("a request that had no effect got %s", answer.body)
		}
	}

	f.expect(200, secondAdmin, "PUT", businessPath, api.BusinessPolicy{Version: 2, Admins: listPublicKeys(secondAdmin), Approvers: listPublicKeys(roleless)})
	for _, request := range requests {
		f.expectAnswer(403, f.copyRequest(request), executedField)
	}
}

func TestResentVoteIsReportedAsExecuted(t *testing.T) {
	f := newFixture(t, 0)
	policy := newBusinessPolicy(3)
	policy.AdminQuorum = 2
	f.expect(200, secondAdmin, "PUT", businessPath, newBusinessPolicy(2))
	f.expect(200, admin, "PUT", businessPath, policy)
	vote := f.newRequest(admin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	f.expectAnswer(202, f.copyRequest(vote))
	f.expect(200, secondAdmin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	f.expect(200, secondAdmin, "POST", walletPath+"/freeze", nil)
	f.expectAnswer(409, f.copyRequest(vote), executedField)
}

func TestNewLeaderReportsNoResentEditAsUnsubmitted(t *testing.T) {
	f := newFixture(t, 4)
	edit := f.newRequest(admin, "PUT", walletPath+"/policy", newLargeWalletPolicy(2))
	f.expectAnswer(200, f.copyRequest(edit))
	f.SetLeader(f.entry)
	defer f.entry.Server.FillEdits()()
	if answer := f.send(f.copyRequest(edit)); answer.status != 429 && answer.status != 503 || strings.Contains(answer.body, "unsubmitted") {
		t.Errorf("the answer is %d %s, expected an unknown outcome", answer.status, answer.body)
	}
}
