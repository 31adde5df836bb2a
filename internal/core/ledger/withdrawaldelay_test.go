package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

const testDelay = 10 * 24 * time.Hour // It exceeds record.ProposalLifetime.

var safePayee = newPayee(7)

func (f *fixture) setDelay() *fixture {
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) {
		p.WithdrawalDelaySeconds, p.WithdrawalPayees = uint32(testDelay/time.Second), []api.Address{safePayee}
		p.DailyCap, p.MonthlyCap = new(api.Dollar), new(api.Dollar)
	}), "ok")
	return f
}

func newDelayFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.confirmKeys(admin2, admin3)
	return f.setDelay()
}

func (f *fixture) voteForEdit(caller actor, edit func(*api.BusinessPolicy)) Outcome {
	document := *must(f.GetBusiness(caller.key, "acme", f.now))
	document.Version++
	if edit(&document); document.Frozen {
		document.FreezeID = nil
	}
	return f.call(caller, "PUT", fmt.Sprint("?policy_schema=", api.PolicySchemaVersion), document)
}

func (f *fixture) expectDelay(outcome Outcome, remaining time.Duration) {
	f.t.Helper()
	expectEqual(f.t, "not_before", f.expect(outcome, "pending").Pending.NotBefore, record.ConvertTime(f.now+remaining.Milliseconds()))
}

func TestWithdrawalWaitsForTheDelay(t *testing.T) {
	f := newDelayFixture(t)
	vote := f.sign(admin1, "PUT", withdrawalPath, testWithdrawal)
	f.expectDelay(f.submit(vote), testDelay)
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	f.advance(testDelay - time.Millisecond)
	f.expectDelay(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), time.Millisecond)
	expectEqual(t, "listed not_before", must(f.openLister(admin1.key).ListChanges("", 10)).Items[0].NotBefore, record.ConvertTime(f.now+1))
	f.advance(time.Millisecond)
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")

	safe := testWithdrawal
	safe.Payee, safe.MaxFee = safePayee, policy.DefaultWithdrawalFeeLamports
	f.expect(f.call(admin1, "PUT", "/wallets/w/withdrawals/safe", safe), "ok")
	safe.MaxFee++
	f.expectDelay(f.call(admin1, "PUT", "/wallets/w/withdrawals/costly", safe), testDelay)
}

func TestDelayStartsWithTheQuorumAndIsReported(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.voteForEdit(admin1, func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds = 60 }), "pending")
	f.expect(f.voteForEdit(admin2, func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds = 60 }), "ok")
	expectEqual(t, "not_before", f.call(admin1, "PUT", withdrawalPath, testWithdrawal).Pending.NotBefore, time.Time{})
	f.advance(time.Hour)
	f.expectDelay(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), time.Minute)
	b := f.store.LoadBusiness("acme")
	event, _ := f.store.LoadEvent(b, b.EventCount)
	expectEqual(t, "the event's not_before", event.Pending.NotBefore, record.ConvertTime(f.now+60_000))
	f.advance(time.Minute + record.ProposalLifetime*time.Millisecond)
	expectEqual(t, "votes after the expiry", len(f.call(admin2, "PUT", withdrawalPath, testWithdrawal).Pending.SentBy), 1)
}

func TestFreezeCancelsADelayedWithdrawal(t *testing.T) {
	for _, path := range []string{"/freeze", "/wallets/w/freeze"} {
		f := newDelayFixture(t)
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
		f.advance(testDelay)
		f.expect(f.call(admin3, "POST", path, nil), "ok")
		f.expect(f.call(admin1, "PUT", withdrawalPath+f.formatFreezeCount("w"), testWithdrawal), "request_id_conflict")
	}
}

func removeDelay(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds, p.WithdrawalPayees = 0, nil }

func TestFreezeCancelsADelayedEdit(t *testing.T) {
	f := newDelayFixture(t)
	f.expect(f.call(admin3, "POST", "/freeze", nil), "ok") // A further freeze makes no version.
	f.expectDelay(f.voteForEdit(admin1, removeDelay), testDelay)
	f.advance(time.Hour)
	f.expect(f.call(admin3, "POST", "/wallets/w/freeze", nil), "ok")
	f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
	f.expectDelay(f.voteForEdit(admin1, removeDelay), testDelay-time.Hour)
	f.advance(testDelay)
	f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
	f.expectDelay(f.voteForEdit(admin1, removeDelay), testDelay)
}

func TestEditsThatAvoidTheDelayWait(t *testing.T) {
	for name, edit := range map[string]func(*api.BusinessPolicy){
		"no delay":           removeDelay,
		"shorter delay":      func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds-- },
		"other payee":        func(p *api.BusinessPolicy) { p.WithdrawalPayees = []api.Address{newPayee(9)} },
		"added payee":        func(p *api.BusinessPolicy) { p.WithdrawalPayees = []api.Address{safePayee, newPayee(9)} },
		"higher daily cap":   func(p *api.BusinessPolicy) { p.DailyCap = new(api.Dollar + 1) },
		"no monthly cap":     func(p *api.BusinessPolicy) { p.MonthlyCap = nil },
		"replaced admin":     func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2, agent1) },
		"added admin":        func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2, admin3, agent1) },
		"higher quorum":      func(p *api.BusinessPolicy) { p.AdminQuorum = 3 },
		"removal and no cap": func(p *api.BusinessPolicy) { p.Admins, p.DailyCap = listKeys(admin1, admin2), nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDelayFixture(t)
			f.expectDelay(f.voteForEdit(admin1, edit), testDelay)
			f.expectDelay(f.voteForEdit(admin2, edit), testDelay)
			f.advance(testDelay)
			f.expect(f.voteForEdit(admin1, edit), "ok")
		})
	}
	f, removeAdmin := newDelayFixture(t), func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2) }
	f.expect(f.voteForEdit(admin1, func(p *api.BusinessPolicy) {
		p.WithdrawalDelaySeconds, p.DailyCap = p.WithdrawalDelaySeconds+1, new(api.Amount(1))
		p.Admins, p.Approvers = listKeys(admin3, admin2, admin1), listKeys(approver1)
	}), "ok")
	f.expectDelay(f.voteForEdit(admin1, removeAdmin), testDelay+time.Second)
	f.expect(f.voteForEdit(admin2, removeAdmin), "ok")
}

func TestChangesOfAdminsPasskeysWait(t *testing.T) {
	var name string
	for _, edit := range []func(*api.Person){
		func(p *api.Person) { p.Roles = []api.Role{api.RoleApprover} },
		func(p *api.Person) { p.Passkeys[0].CredentialID = []byte(strings.Repeat("x", 16)) },
		func(p *api.Person) { p.Key = nil },
		func(p *api.Person) { p.Key = &admin3.key },
	} {
		f := newPasskeyFixture(t, admin2, 1).setDelay()
		f.expectDelay(f.voteForEdit(admin1, func(p *api.BusinessPolicy) {
			people := make(map[string]api.Person)
			for personName, person := range p.People {
				if person.Passkeys = slices.Clone(person.Passkeys); person.Key != nil {
					name = personName
					edit(&person)
				}
				people[personName] = person
			}
			p.People = people
		}), testDelay)
	}
	f := newPasskeyFixture(t, admin2, 1).setDelay()
	f.expect(f.voteForEdit(admin1, func(p *api.BusinessPolicy) {
		people := make(map[string]api.Person)
		for personName, person := range p.People {
			people[strings.Replace(personName, name, "renamed", 1)] = person
		}
		p.People = people
	}), "ok")
}

func TestDelayRestartsWithOtherAdminsOrAnotherLength(t *testing.T) {
	f := newDelayFixture(t)
	f.expectDelay(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), testDelay)
	f.advance(time.Hour)
	f.expect(f.voteForEdit(admin2, func(p *api.BusinessPolicy) { p.Readers = listKeys(agent2) }), "ok")
	f.expectDelay(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), testDelay-time.Hour)
	f.expect(f.voteForEdit(admin2, func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds++ }), "ok")
	f.expectDelay(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), testDelay+time.Second)
	f.advance(time.Hour)
	removeAdmin := func(p *api.BusinessPolicy) { p.Admins = listKeys(admin2, admin3) }
	f.expect(f.voteForEdit(admin2, removeAdmin), "pending")
	f.expect(f.voteForEdit(admin3, removeAdmin), "ok")
	f.expectDelay(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), testDelay+time.Second)
}

func TestEarlierClientCannotRemoveTheDelay(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds = 1 }), "ok")
	f.expect(f.editBusiness(removeDelay), "invalid_request")
}

func TestInvalidDelaysAreRejected(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.WithdrawalPayees = []api.Address{safePayee} }), "invalid_request")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.WithdrawalDelaySeconds = uint32(api.MaxWithdrawalDelay/time.Second) + 1 }), "invalid_request")
}

func TestStolenKeyCannotStopTheSweepOrTheWebhooks(t *testing.T) {
	for name, edit := range map[string]func(*api.BusinessPolicy){
		"no withdrawal payee": func(p *api.BusinessPolicy) { p.WithdrawalPayees = nil },
		"no reader":           func(p *api.BusinessPolicy) { p.Readers = listKeys(admin3) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDelayFixture(t)
			f.expect(f.voteForEdit(admin1, func(p *api.BusinessPolicy) { p.Readers = listKeys(agent2, admin3) }), "ok")
			f.expectDelay(f.voteForEdit(admin1, edit), testDelay)
			f.expectDelay(f.voteForEdit(admin2, edit), testDelay)
			f.advance(testDelay)
			f.expect(f.voteForEdit(admin1, edit), "ok")
		})
	}
	f := newDelayFixture(t)
	f.expect(f.voteForEdit(admin1, func(p *api.BusinessPolicy) { p.Readers = listKeys(admin3) }), "ok")
	removeAdmin := func(p *api.BusinessPolicy) { p.Admins, p.Readers = listKeys(admin1, admin2), nil }
	f.expect(f.voteForEdit(admin1, removeAdmin), "pending")
	f.expect(f.voteForEdit(admin2, removeAdmin), "ok")
}

func (f *fixture) voteForWalletEdit(edit func(*api.WalletPolicy)) Outcome {
	document := must(f.GetWallet(admin1.key, "acme", "w", f.now)).Policy
	document.Version++
	edit(&document)
	return f.call(admin1, "PUT", fmt.Sprint("/wallets/w/policy?policy_schema=", api.PolicySchemaVersion), document)
}

func TestRaisedFeeLimitsOfAWalletWait(t *testing.T) {
	f := newDelayFixture(t)
	f.expect(f.voteForWalletEdit(func(p *api.WalletPolicy) { p.MaxFeeLamports = new(uint64(policy.DefaultWithdrawalFeeLamports)) }), "ok")
	for _, raise := range []func(*api.WalletPolicy){
		func(p *api.WalletPolicy) { p.MaxFeeLamports = new(*p.MaxFeeLamports + 1) },
		func(p *api.WalletPolicy) { p.DailyFeeCapWei = new(uint64(0)) },
		func(p *api.WalletPolicy) { p.DailyFeeCapLamports, p.DailyFeeCapWei = new(uint64(1e9)), nil },
		func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(1e9 + 1)) },
	} {
		f.expectDelay(f.voteForWalletEdit(raise), testDelay)
		f.advance(testDelay)
		f.expect(f.voteForWalletEdit(raise), "ok")
		f.expect(f.voteForWalletEdit(func(p *api.WalletPolicy) { p.DailyCap++ }), "ok")
	}
	f.expect(f.voteForWalletEdit(func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(1)) }), "ok")
	f.expect(f.voteForWalletEdit(func(p *api.WalletPolicy) { p.DailyFeeCapLamports, p.MaxFeeLamports = nil, nil }), "ok")
}

func TestEachFreezeOfTheBusinessEndsTheDelayOfAWalletEdit(t *testing.T) {
	for _, freeze := range []func(*fixture) Outcome{
		func(f *fixture) Outcome { return f.call(admin3, "POST", "/freeze", nil) },
		func(f *fixture) Outcome {
			return f.voteForEdit(admin3, func(p *api.BusinessPolicy) { p.Frozen = true })
		},
	} {
		f, raise := newDelayFixture(t), func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(1e9)) }
		f.expectDelay(f.voteForWalletEdit(raise), testDelay)
		f.advance(testDelay)
		f.expect(freeze(f), "ok")
		f.expectDelay(f.voteForWalletEdit(raise), testDelay)
	}
}
