package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (f *fixture) setAgentExpiry(agent actor, delay time.Duration) {
	expiry := map[api.Key]time.Time{agent.key: record.ConvertTime(f.now).Add(delay)}
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.AgentExpiry = expiry }), "ok")
}

func TestRemovingAnAgentRefusesItsReservations(t *testing.T) {
	f := newFixture(t)
	f.reserve("pending", 300)
	f.reserve("approved", 300)
	f.decide(approver1, "approved", api.DecisionApprove)
	f.reserve("signing", 1)
	f.put(agent2, "other", f.newPayment("w", "other", 0, 260))
	f.setAgents(agent2)
	f.expectBudget(0, 260)
	for _, id := range []string{"pending", "approved", "signing"} {
		refused := f.expect(f.decide(approver2, id, api.DecisionApprove), "agent_revoked")
		expectEqual(t, "wallet policy version", refused.Payment.PolicyVersion.Wallet, 2)
	}
}

func TestReservationsEndWithTheirAgent(t *testing.T) {
	f := newFixture(t)
	f.setAgentExpiry(agent1, time.Second)
	f.reserve("pending", 300)
	f.setAgentExpiry(agent1, 2*time.Second)
	inTime, late := f.reserve("in-time", 1), f.reserve("late", 1)
	expectEqual(t, "next expiry", f.GetNextExpiry(), f.now+2000)
	f.now += 1999
	f.expect(f.finish(inTime), "signed")
	f.now++
	f.expect(f.finish(late), "agent_revoked")
	f.expect(f.getPayment("pending"), "agent_revoked")
	f.expectBudget(1, 0)
}

func TestExpiredAgentLearnsNothingInAnIdleShard(t *testing.T) {
	for _, method := range []string{"DELETE", "PUT"} {
		f := newFixture(t)
		f.setAgentExpiry(agent2, time.Second)
		f.finish(f.reserve("a", 1))
		request := f.signPayment(agent2, "a", "a", 1) // Its timestamp precedes the expiry.
		if method == "DELETE" {
			request = f.sign(agent2, method, "/wallets/w/payments/a", nil)
		}
		f.now += 4 * time.Minute.Milliseconds()
		f.expect(f.submitAsLeader(request), "forbidden")
	}
}

func TestExpiredAuthorizationIsNotSealed(t *testing.T) {
	f, base := newEmptyFixture(t, 1), evm.New(testManifest.Base)
	f.mirror, f.store.Chains = nil, map[api.Chain]chain.Chain{api.ChainBase: base}
	intent := api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Amount: 1}
	document := newWalletPolicy()
	document.Payees = []api.Address{intent.Payee}
	f.call(platform, "PUT", "", newBusinessPolicy())
	f.createWallets(document, "w")
	transfer := chain.Transfer{Wallet: f.getWallet("w").Address, Payee: intent.Payee, Amount: intent.Amount}
	transaction := must(base.BuildAuthorization(transfer, evm.AuthorizationOptions{ValidBefore: uint64(f.now/1000 + 5)}))
	reserved := f.put(agent1, "a", api.PaymentRequest{Intent: intent, Transaction: transaction})

	f.check(f.Flush())
	reopened := must(Open(Config{Manifest: testManifest, State: f.state, Chains: f.store.Chains, CacheBudget: state.NewCacheBudget(0)}))
	f.now += 5000
	expectEqual(t, "next expiry after a restart", reopened.GetNextExpiry(), f.now)
	f.expect(f.finish(reserved), "approved")
	f.expectBudget(0, 1)
	f.abandonPayments()
	f.expect(f.getPayment("a"), "expired")
	f.expectBudget(0, 0)
}

func TestAnyNumberOfReservationsEndsInOneEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	const count = 2*maxExpiriesPerEntry + 1
	for name, endReservations := range map[string]func(*fixture){
		"removal":  func(f *fixture) { f.setAgents(agent2) },
		"deadline": func(f *fixture) { f.advance(24 * time.Hour) },
		"closure":  func(f *fixture) { f.expect(f.call(admin1, "POST", "/wallets/w/close", nil), "ok") },
		"rotation": func(f *fixture) {
			f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}), "ok")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.editWallet(func(p *api.WalletPolicy) {
				p.DailyCap, p.DailyFeeCapLamports, p.Approvals = count, new(uint64(1e9)), []api.ApprovalTier{{Required: 1}}
			})
			var commands []byte
			for _, requestID := range listIDs("p", count) {
				commands = f.AppendRequest(commands, f.signPayment(agent1, requestID, requestID, 1))
			}
			f.apply(commands)
			f.expectBudget(0, count)
			endReservations(f)
			f.expectBudget(0, 0)
		})
	}
}
