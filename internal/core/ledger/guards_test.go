package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestAppliedIndexIsNeverAppliedAgain(t *testing.T) {
	f := newFixture(t)
	head := f.GetHead()
	for _, index := range []uint64{head.Index, 1} {
		f.check(f.Apply(index, logformat.EncodeEntry(f.now+1, nil)))
		expectEqual(t, "head", f.GetHead(), head)
	}
}

func TestHeadCoversEntriesAndVerdicts(t *testing.T) {
	setupEntries := newFixture(t).entries
	computeHash := func(differ func(*fixture)) [32]byte {
		f := newEmptyFixture(t, 1)
		f.mirror = nil
		for _, entry := range setupEntries {
			f.applyEntry(entry)
		}
		differ(f)
		f.apply(nil)
		f.now = startTime
		f.reserve("a", 1)
		f.apply(nil) // An equal entry must not hide an earlier difference.
		return f.GetHead().Hash
	}
	original := computeHash(func(*fixture) {})
	expectEqual(t, "hash of an equal replica", computeHash(func(*fixture) {}), original)
	for name, differ := range map[string]func(*fixture){
		"an entry without a verdict": func(f *fixture) { f.now-- },
		"a verdict on equal entries": func(f *fixture) { f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").Policy.Frozen = true },
	} {
		if computeHash(differ) == original {
			t.Errorf("replicas that differ in %s have the same head", name)
		}
	}
}

func TestRequestWithAFutureTimestampIsRejected(t *testing.T) {
	f := newFixture(t)
	f.timestamp = f.now + api.MaxClockSkew.Milliseconds() - 1
	f.expect(f.reserve("at-the-limit", 1), "signing")
	f.expect(f.reserve("beyond-the-limit", 1), "unauthenticated")
}

func TestMalformedSealOrRecordHasNoEffect(t *testing.T) {
	f := newFixture(t)
	outcome := f.reserve("a", 100)
	for _, corrupt := range []func(*logformat.Seal){
		func(seal *logformat.Seal) { seal.Signers = cluster.NewOperatorSet(1, 2) },
		func(seal *logformat.Seal) { seal.R = nil },
		func(seal *logformat.Seal) { seal.R = make([]byte, logformat.MaxRSize+1) },
		func(seal *logformat.Seal) { seal.Digest[0]++ },
		func(seal *logformat.Seal) { seal.Payment++ },
	} {
		seal := newSeal(outcome.Open)
		corrupt(&seal)
		f.apply(logformat.AppendSeal(nil, seal))
		f.expectBudget(0, 100)
	}
	seal := newSeal(outcome.Open)
	f.apply(logformat.AppendRecord(nil, newRecord(seal)))
	f.expect(f.getPayment("a"), "signing")
	f.apply(logformat.AppendSeal(logformat.AppendSeal(nil, seal), seal))
	f.apply(logformat.AppendRecord(nil, logformat.Record{Payment: seal.Payment, Signature: make([]byte, maxSignatureSize+1)}))
	f.expect(f.getPayment("a"), "signing")
	f.expectBudget(100, 0)
}

// Entry version 2 does not verify records, so only the payment's phase stops these.
func TestRecordOfAnUnsealedPaymentHasNoEffect(t *testing.T) {
	f := newFixtureAtVersion(t, logformat.EntryVersion2)
	id := f.reserve("a", 100).Open.ID
	for _, signature := range [][]byte{nil, make([]byte, 64)} {
		f.apply(logformat.AppendRecord(nil, logformat.Record{Payment: id, Signature: signature}))
		f.expect(f.getPayment("a"), "signing")
		f.expectBudget(0, 100)
	}
}

func TestOnlyAdminsCreateWallets(t *testing.T) {
	f := newFixture(t)
	for _, caller := range []actor{agent1, approver1, platform, unauthorized} {
		f.expect(f.call(caller, "POST", "/wallets", newCreation(newWalletPolicy(), "new")), "forbidden")
	}
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "new")), "ok")
}

// A seal is checked against version numbers, so two policies must never have the same one.
func TestPolicyVersionsAreConsecutive(t *testing.T) {
	f := newFixture(t)
	for _, version := range []uint64{1, 3} {
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Version, p.Frozen = version, true }), "version_conflict")
		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Version, p.Frozen = version, true }), "version_conflict")
	}
	document := newWalletPolicy()
	document.Version = 2
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(document, "new")), "version_conflict")
}

func TestReplayedVoteDoesNotReviveAnExpiredChange(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	creation := newCreation(newWalletPolicy(), "new")
	f.expect(f.call(admin1, "POST", "/wallets", creation), "pending")
	f.advance(record.ProposalLifetime*time.Millisecond - time.Second)
	vote := f.sign(admin1, "POST", "/wallets", creation)
	f.expect(f.submit(vote), "pending")
	f.expect(f.submit(vote), "pending")
	f.advance(time.Second)
	f.expect(f.submit(vote), "version_conflict")
}

func TestApprovedPaymentKeepsItsIntent(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.expect(f.put(agent1, "a", f.newPayment("w", "a", 1, 300)), "request_id_conflict")
	f.expect(f.reserve("a", 301), "request_id_conflict")
	f.expect(f.reserve("a", 300), "signing")
}

// Later entry versions refuse the payment as soon as its agent is removed.
func TestRemovedAgentsApprovedPaymentIsRefusedInEntryVersion1(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.decide(approver1, "a", api.DecisionApprove)
	f.meta.Version, f.mirror = logformat.EntryVersion1, nil // The wallet's dealings needed version 2.
	document := newWalletPolicy()
	document.Version, document.Agents = 2, listKeys(agent2)
	f.expect(f.submitInVersion1(f.sign(admin1, "PUT", "/wallets/w/policy", document)), "ok")
	f.expect(f.getPayment("a"), "approved")
	f.expect(f.submitInVersion1(f.signPayment(agent2, "a", "a", 300)), "agent_revoked")
}

func TestNoSenderOfAPaymentCanApproveIt(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver2, agent1, agent2) })
	f.expect(f.put(agent2, "a", f.newPayment("w", "renewed", 0, 300)), "pending_approval")
	f.expect(f.decide(agent1, "a", api.DecisionApprove), "forbidden")
	f.expect(f.decide(agent2, "a", api.DecisionApprove), "forbidden")
}

func TestBusinessAndShardBoundPendingPayments(t *testing.T) {
	for _, fill := range []func(*fixture){
		func(f *fixture) { f.store.LoadBusiness("acme").AwaitingCount = MaxAwaitingPerBusiness - 1 },
		func(f *fixture) {
			f.awaitingCount, f.store.LoadBusiness("acme").AwaitingCount = MaxAwaitingPerShard-1001, 1000
		},
		func(f *fixture) {
			f.awaitingCount, f.store.LoadBusiness("acme").AwaitingCount = 2*MaxAwaitingPerShard, GuaranteedShare-1
		},
	} {
		f := newFixture(t)
		f.mirror = nil // The test sets the primary's counters instead of making that many payments.
		fill(f)
		f.expect(f.reserve("a", 300), "pending_approval")
		f.expect(f.reserve("b", 300), "quota_exceeded")
	}
}

func TestShardBoundsSigningPayments(t *testing.T) {
	f := newFixture(t)
	// The signing payments are the open ones less the awaiting ones, so this stands for all but one of them.
	f.mirror, f.awaitingCount = nil, 1-MaxSigningPerShard
	f.expect(f.reserve("a", 1), "signing")
	f.expect(f.reserve("b", 1), "overloaded")
}

// No node accepts such a request, so its compact form must not count either.
func TestOversizedCompactPaymentIsMalformed(t *testing.T) {
	f := newFixture(t)
	request := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 1))
	request.Transaction = make([]byte, api.MaxPaymentBodySize)
	f.apply(f.AppendRequest(nil, request))
	f.expect(f.outcomes[request.Signature], "no outcome")
}

func TestEveryCapCountsSignedAndReservedAmounts(t *testing.T) {
	const limit = api.Amount(100)
	for expected, setCap := range map[string]func(*api.BusinessPolicy, *api.WalletPolicy){
		"daily_cap_exceeded":    func(_ *api.BusinessPolicy, p *api.WalletPolicy) { p.DailyCap = limit },
		"monthly_cap_exceeded":  func(_ *api.BusinessPolicy, p *api.WalletPolicy) { p.MonthlyCap = new(limit) },
		"payee_cap_exceeded":    func(_ *api.BusinessPolicy, p *api.WalletPolicy) { p.PayeeDailyCap = new(limit) },
		"business_cap_exceeded": func(p *api.BusinessPolicy, _ *api.WalletPolicy) { p.DailyCap = new(limit) },
		"rolling_cap_exceeded":  func(_ *api.BusinessPolicy, p *api.WalletPolicy) { p.Rolling24HourCap = new(limit) },
	} {
		f := newFixture(t)
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { setCap(p, new(api.WalletPolicy)) }), "ok")
		f.expect(f.editWallet(func(p *api.WalletPolicy) { setCap(new(api.BusinessPolicy), p) }), "ok")
		f.finish(f.reserve("signed", 40))
		f.expect(f.reserve("reserved", 40), "signing")
		f.expect(f.reserve("above-the-cap", 21), expected)
		f.expect(f.reserve("at-the-cap", 20), "signing")
	}
}
