package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
)

// From release 5 on, a stored cluster has the roles, caps and platform restrictions of entry version 4.
const (
	readerKeyName = "reader.pem"
	usageName     = "usage.json"

	cappedBusinessID    = "public-test-capped"
	suspendedBusinessID = "public-test-suspended"
)

var (
	storedPasskey = passkeytest.NewES256("public test passkey")
	// A policy with listedPayees is logged in chunks.
	listedPayees  = makeSequentialPayees(1000)
	unlistedPayee = api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}
	deniedPayee   = api.Address{Chain: api.ChainSolana, Bytes: [32]byte{2}}
)

// makeSequentialPayees returns addresses that compress well.
func makeSequentialPayees(count int) (payees []api.Address) {
	for i := range count {
		payees = append(payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{0: 9, 30: byte(i >> 8), 31: byte(i)}})
	}
	return payees
}

// populateControls leaves f.agent $4 of a total cap of $10. Its previous key has signed the rest.
func (f *fixture) populateControls() {
	ctx, readerKey, previousAgent := f.Context(), client.GenerateKey(), f.platform.WithKey(client.GenerateKey())
	f.check(readerKey.Save(f.getPath(readerKeyName)))
	must(f.platform.CreateNewBusiness(ctx, cappedBusinessID, api.BusinessPolicy{
		Version: 1, Admins: []api.Key{f.admin.PublicKey()}, Readers: []api.Key{readerKey.Public()},
		People:     map[string]api.Person{"Approver": {Roles: []api.Role{api.RoleApprover}, Passkeys: []api.Passkey{storedPasskey.Passkey}}},
		PayeeNames: map[api.Address]string{listedPayees[0]: "Vendor"},
	}))
	must(f.admin.CreateWallets(ctx, cappedBusinessID, []api.NewWallet{{ID: walletID, Chain: api.ChainSolana, Policy: api.WalletPolicy{
		Version: 1, Agents: []api.Key{previousAgent.PublicKey()}, Payees: listedPayees, PerPaymentLimit: 100 * api.Dollar, DailyCap: 100 * api.Dollar,
		Approvals:      []api.ApprovalTier{{Above: 2 * api.Dollar, Required: 1, Approvers: []string{"Approver"}}},
		UnlistedPayees: &api.UnlistedPayees{PerPaymentLimit: api.Dollar, DailyCap: api.Dollar},
		AgentLimits:    map[api.Key]api.AgentLimits{previousAgent.PublicKey(): {DailyCap: new(7 * api.Dollar), TotalCap: new(10 * api.Dollar)}},
	}}}))
	wallet := must(previousAgent.OpenWallet(ctx, cappedBusinessID, walletID))
	f.check(f.payTo(wallet, "unlisted", unlistedPayee, api.Dollar))
	f.payWithPasskeyApproval(wallet, "approved", 5*api.Dollar)
	f.check(f.admin.RotateAgent(ctx, cappedBusinessID,
		api.AgentRotation{OldKey: previousAgent.PublicKey(), NewKey: new(f.agent.PublicKey()), Wallets: []string{walletID}}))

	f.createBusiness(suspendedBusinessID)
	f.check(f.platform.SuspendBusiness(ctx, suspendedBusinessID, "public test data"))
	f.check(f.platform.ReplaceDeniedPayees(ctx, []api.Address{deniedPayee}))
	f.check(os.WriteFile(f.getPath(usageName), must(api.Encode(must(f.platform.GetUsage(ctx, time.Time{}, time.Time{})))), 0o600))
}

// checkStoredControls expects that all that populateControls has set is in force.
func (f *fixture) checkStoredControls() {
	ctx, reader := f.Context(), f.platform.WithKey(must(client.LoadKey(f.getPath(readerKeyName))))
	f.checkStoredUsage()
	wallet := must(f.agent.OpenWallet(ctx, cappedBusinessID, walletID))
	f.expectRefusal(f.payTo(wallet, "new-denied", deniedPayee, 1), api.ReasonPayeeDenied)
	f.check(f.payTo(wallet, "new-unlisted", unlistedPayee, api.Dollar))
	f.expectRefusal(f.payTo(wallet, "new-over-unlisted-cap", unlistedPayee, 1), api.ReasonUnlistedCapExceeded)
	f.payWithPasskeyApproval(wallet, "new-approved", 3*api.Dollar)
	f.expectRefusal(f.payTo(wallet, "new-over-total-cap", listedPayees[0], 1), api.ReasonAgentTotalCapExceeded)

	must(reader.GetWallet(ctx, cappedBusinessID, walletID))
	_, err := reader.FreezeWallet(ctx, cappedBusinessID, walletID)
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemForbidden {
		f.Errorf("the reader's freeze returned %v, expected %s", err, api.ProblemForbidden)
	}
	suspendedPayee := must(f.admin.GetWallet(ctx, suspendedBusinessID, walletID)).Policy.Payees[0]
	f.expectRefusal(f.payTo(must(f.agent.OpenWallet(ctx, suspendedBusinessID, walletID)), "new", suspendedPayee, 1), api.ReasonBusinessSuspended)
	f.businesses[0] = cappedBusinessID
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
}

func (f *fixture) checkStoredUsage() {
	var expected []api.Usage
	f.check(json.Unmarshal(must(os.ReadFile(f.getPath(usageName))), &expected))
	day := must(time.Parse(time.DateOnly, expected[0].Day))
	if actual := must(f.platform.GetUsage(f.Context(), day, day.AddDate(0, 0, 1))); !slices.Equal(actual, expected) {
		f.Errorf("the usage is %+v, expected %+v", actual, expected)
	}
}

func (f *fixture) payTo(wallet *client.Wallet, requestID string, payee api.Address, amount api.Amount) error {
	_, err := wallet.Pay(f.Context(), requestID, api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount}, builder)
	return err
}

func (f *fixture) payWithPasskeyApproval(wallet *client.Wallet, requestID string, amount api.Amount) {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: listedPayees[len(listedPayees)-1], Amount: amount}
	if payment := must(wallet.StartPayment(f.Context(), requestID, intent, builder)); payment.Status != api.StatusPendingApproval {
		f.Fatalf("payment %s is %s, expected %s", requestID, payment.Status, api.StatusPendingApproval)
	}
	approver := f.platform.WithPasskey(client.PasskeyCaller{
		Key: storedPasskey.ComputeKey(), CommandTimestamp: time.Now().UnixMilli(),
		GetAssertion: func(text []byte) ([]byte, error) { return storedPasskey.SignText(text), nil },
	})
	must(approver.ReplaceDecision(f.Context(), cappedBusinessID, walletID, requestID, api.DecisionApprove, intent, api.Hash{}))
	must(wallet.Pay(f.Context(), requestID, intent, builder))
}
