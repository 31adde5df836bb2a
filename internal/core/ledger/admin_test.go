package ledger

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestPlatformOnlyCreatesBusinesses(t *testing.T) {
	f := newEmptyFixture(t, 1)
	first, second, other := newBusinessPolicy(), newBusinessPolicy(), newBusinessPolicy()
	second.Version, second.Admins, other.Frozen = 2, listKeys(admin2), true
	f.expect(f.call(admin1, "PUT", "", first), "forbidden")
	f.expect(f.call(platform, "PUT", "", second), "version_conflict")
	f.expect(f.call(platform, "PUT", "", api.BusinessPolicy{Version: 1}), "invalid_request")
	expectEqual(t, "policy", f.call(platform, "PUT", "", first).BusinessPolicy, &first)
	first.AdminQuorum = 1
	f.expect(f.call(platform, "PUT", "", first), "ok")
	f.expect(f.call(platform, "PUT", "", other), "version_conflict")
	f.expect(f.call(platform, "PUT", "", second), "forbidden")
	f.confirmKeys(admin2)
	f.expect(f.call(admin1, "PUT", "", second), "ok")
	f.expect(f.call(admin1, "PUT", "", second), "ok")
	f.expect(f.call(admin3, "PUT", "", second), "forbidden")
	f.expect(f.call(platform, "PUT", "", first), "version_conflict")
}

func TestBusinessMustBelongToTheShard(t *testing.T) {
	manifest := *testManifest
	manifest.ShardCount = 2
	request := newEmptyFixture(t, 1).sign(platform, "PUT", "", newBusinessPolicy())
	l := must(Open(Config{Manifest: &manifest, Shard: 1 - manifest.LocateShard("acme"), State: memorydisk.New().State(), Observer: &recorder{}, CacheBudget: state.NewCacheBudget(0)}))
	outcome, _, _ := l.Precheck(request, 0)
	expectEqual(t, "outcome", summarize(outcome), "forbidden")
}

func TestApplyAuthenticatesRequests(t *testing.T) {
	f := newFixture(t)
	forged := *f.sign(unauthorized, "POST", "/freeze", nil)
	forged.Key = admin1.key
	f.expect(f.submit(&forged), "unauthenticated")
	freeze, payment := f.sign(admin1, "POST", "/freeze", nil), f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 1))
	f.advance(api.MaxClockSkew + time.Second)
	f.expect(f.submit(freeze), "unauthenticated")
	f.expect(f.submit(payment), "unauthenticated")
	f.now = startTime // Log time does not go back with a timestamp.
	f.expect(f.submit(freeze), "unauthenticated")
}

func TestRolesOfReads(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 1)
	callers := []actor{admin1, approver1, agent1, platform, unauthorized}
	const ok, no, missing = "ok ", "forbidden ", "not_found "
	getPayment := func(business, wallet, requestID string) func(api.Key) error {
		return func(key api.Key) error { return getError(f.GetPayment(key, business, wallet, requestID, f.now)) }
	}
	list := func(call func(*query.Lister) error) func(api.Key) error {
		return func(key api.Key) error { return call(f.openLister(key)) }
	}
	for i, c := range []struct {
		read     func(api.Key) error
		expected string
	}{
		{func(key api.Key) error { return getError(f.GetBusiness(key, "acme", f.now)) }, ok + no + no + no + no},
		{func(key api.Key) error { return getError(f.GetBusinessBudget(key, "acme", f.now)) }, ok + no + no + no + no},
		{func(key api.Key) error { return getError(f.GetWallet(key, "acme", "w", f.now)) }, ok + no + ok + no + no},
		{getPayment("acme", "w", "a"), ok + ok + ok + no + no},
		{getPayment("acme", "w", "unknown"), missing + missing + missing + no + no},
		{getPayment("acme", "unknown", "a"), missing + missing + no + no + no},
		{getPayment("unknown", "w", "a"), no + no + no + missing + no},
		{list(func(r *query.Lister) error { return getError(r.ListWallets("", "", "", 1)) }), ok + no + no + no + no},
		{list(func(r *query.Lister) error { return getError(r.ListChanges("", 1)) }), ok + no + no + no + no},
		{list(func(r *query.Lister) error { return getError(r.ListHistory("w", "", "", 1)) }), ok + no + no + no + no},
		{list(func(r *query.Lister) error { return getError(r.ListEvents(0, 1)) }), ok + ok + no + no + no},
		{list(func(r *query.Lister) error { return getError(r.ListPayments(api.PaymentFilter{}, "", 1)) }), ok + ok + no + no + no},
		{list(func(r *query.Lister) error { return getError(r.ListPayments(api.PaymentFilter{Wallet: "w"}, "", 1)) }), ok + ok + ok + no + no},
	} {
		var results string
		for _, caller := range callers {
			results += summarizeError(c.read(caller.key)) + " "
		}
		expectEqual(t, fmt.Sprint("results of read ", i), results, c.expected)
	}
	unknownBusiness := getPayment("nope", "w", "a")(unauthorized.key).Error()
	expectEqual(t, "error for an unauthorized key", getPayment("acme", "w", "a")(unauthorized.key).Error(), strings.Replace(unknownBusiness, "nope", "acme", 1))
}

func getError[T any](_ T, err error) error { return err }

func TestAdminQuorum(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	higher, lower := newWalletPolicy(), newWalletPolicy()
	higher.Version, higher.DailyCap, lower.Version, lower.DailyCap = 2, 2000, 2, 10
	const path = "/wallets/w/policy"
	f.expect(f.call(admin1, "PUT", path, higher), "pending")
	expectEqual(t, "senders", f.call(admin1, "PUT", path, higher).Pending.SentBy, listKeys(admin1))
	f.expect(f.call(admin2, "PUT", path, lower), "pending")
	expectEqual(t, "pending changes", len(must(f.openLister(admin1.key).ListChanges("", 10)).Items), 2)
	higher.MaxFeeLamports = new(uint64(100_000)) // The default, spelled out.
	f.expect(f.call(admin3, "PUT", path, higher), "ok")
	f.expect(f.call(admin2, "PUT", path, higher), "ok")
	f.expect(f.call(admin3, "PUT", path, lower), "version_conflict")
	expectEqual(t, "pending changes", len(must(f.openLister(admin1.key).ListChanges("", 10)).Items), 0)

	// A removed admin's vote stops counting, and lowering the quorum takes the quorum in force.
	creation := newCreation(newWalletPolicy(), "new")
	f.expect(f.call(admin3, "POST", "/wallets", creation), "pending")
	removal := f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2) }), "pending")
	f.expect(f.call(admin2, "PUT", "", removal.Pending.BusinessPolicy), "ok")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 1 }), "pending")
	f.expect(f.call(admin1, "POST", "/wallets", creation), "pending")
	f.advance(record.ProposalLifetime * time.Millisecond)
	f.expect(f.call(admin2, "POST", "/wallets", creation), "pending")
	expectEqual(t, "AwaitsKeys", f.call(admin1, "POST", "/wallets", creation).AwaitsKeys, true)
}

func TestOneAdminCannotFillTheProposals(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	var commands []byte
	for i := range record.MaxProposalsPerAdmin {
		commands = f.AppendRequest(commands, f.sign(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), fmt.Sprint(i))))
	}
	f.apply(commands)
	creation := newCreation(newWalletPolicy(), "new")
	f.expect(f.call(admin1, "POST", "/wallets", creation), "quota_exceeded")
	f.expect(f.call(admin2, "POST", "/wallets", creation), "pending")
	f.expect(f.call(admin1, "POST", "/wallets", creation), "ok")
	lister := f.openLister(admin1.key)
	changes := collectPages(func(cursor string) (api.Page[api.Change], error) { return lister.ListChanges(cursor, 77) })
	expectEqual(t, "pending changes", len(changes), record.MaxProposalsPerAdmin)
}

func TestReplaysHaveNoEffect(t *testing.T) {
	f := newFixture(t)
	freeze, redundantFreeze := f.sign(admin1, "POST", "/wallets/w/freeze", nil), f.sign(admin2, "POST", "/wallets/w/freeze", nil)
	for _, request := range []*logformat.Request{freeze, freeze, redundantFreeze} {
		frozen := f.submit(request).WalletPolicy
		expectEqual(t, "version and frozen", fmt.Sprint(frozen.Version, frozen.Frozen), "2 true")
	}
	early := newWalletPolicy()
	early.Version = 4
	earlyRequest := f.sign(admin1, "PUT", "/wallets/w/policy", early)
	f.expect(f.submit(earlyRequest), "version_conflict")
	f.expect(f.submit(f.signUnfreeze(admin1, "/wallets/w/freeze")), "ok")
	for _, request := range []*logformat.Request{freeze, redundantFreeze, earlyRequest} {
		f.expect(f.submit(request), "version_conflict")
	}
	f.expect(f.reserve("a", 1), "signing")
	f.expect(f.call(admin1, "PUT", "/wallets/w/policy", early), "ok")
}

func TestFreezeTakesOneAdminAndLiftingTheQuorum(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	signing := f.reserve("a", 1)
	f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
	f.expect(f.finish(signing), "business_frozen")
	f.expect(f.submit(f.signUnfreeze(admin1, "/freeze")), "pending")
	f.expect(f.reserve("b", 1), "business_frozen")
	f.expect(f.submit(f.signUnfreeze(admin2, "/freeze")), "ok")
	f.expect(f.reserve("c", 1), "signing")
}

func (f *fixture) signFreezeAll(signer, operator cluster.Operator, nonce uint64) []byte {
	freeze := logformat.FreezeAll{Operator: operator, Nonce: nonce}
	freeze.Signature = [64]byte(ed25519.Sign(newOperator(signer).private, freeze.AppendStatement(nil, f.store.ClusterID, 0)))
	return logformat.AppendFreezeAll(nil, freeze)
}

// Under entry version 4, the freeze needs no Recovery beside it.
func TestFreezeAll(t *testing.T) {
	f := newFixtureAtVersion(t, logformat.EntryVersion4)
	f.apply(f.signFreezeAll(1, 2, 7))
	f.expect(f.reserve("a", 1), "signing")
	f.apply(f.signFreezeAll(2, 2, 7))
	f.expect(f.reserve("b", 1), reconciliationRequired)
	f.reconcileAndUnfreeze()
	f.apply(f.signFreezeAll(2, 2, 7))
	f.expect(f.reserve("c", 1), "signing")
}

func TestEditsKeepWalletPoliciesSatisfiable(t *testing.T) {
	f := newFixture(t)
	useList := func(p *api.WalletPolicy) { p.Payees, p.PayeeLists = nil, []string{"vendors"} }
	dropBoth := func(p *api.BusinessPolicy) { p.Approvers, p.PayeeLists = nil, nil }
	f.expect(f.editWallet(useList), "invalid_request")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 3}} }), "invalid_request")
	f.expect(f.editBusiness(dropBoth), "invalid_request")
	f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"vendors": {newPayee(0)}} })
	f.expect(f.editWallet(useList), "ok")
	f.expect(f.reserve("a", 1), "signing")
	f.editWallet(func(p *api.WalletPolicy) { p.Approvals = nil })
	f.expect(f.editBusiness(dropBoth), "invalid_request")
	f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"vendors": {}} })
	f.expect(f.reserve("b", 1), "payee_not_allowed")
	f.editWallet(func(p *api.WalletPolicy) { p.PayeeLists = nil })
	f.expect(f.editBusiness(dropBoth), "ok")
}

func TestAgentExpiry(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) {
		p.AgentExpiry = map[api.Key]time.Time{agent1.key: record.ConvertTime(f.now + 1)}
	})
	f.expect(f.reserve("a", 300), "pending_approval")
	expectEqual(t, "read ahead of log time", summarizeError(getError(f.GetWallet(agent1.key, "acme", "w", f.now+1))), "forbidden")
	f.put(agent2, "other", f.newPayment("w", "other", 0, 501))
	f.now += time.Hour.Milliseconds()
	predicted, _, _ := f.Precheck(f.sign(agent1, "PUT", "/wallets/w/payments/other", f.newPayment("w", "other", 0, 501)), f.now)
	f.expect(predicted, "forbidden")
	f.expect(f.reserve("b", 1), "forbidden")
	f.decide(approver1, "a", api.DecisionApprove)
	f.expect(f.reserve("a", 300), "agent_revoked")
}
