package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestRotationToAListedKeyKeepsTheExpiry(t *testing.T) {
	compareVersions(t, "ok", "invalid_request", func(f *fixture, expected string) {
		expiry := record.ConvertTime(f.now).Add(time.Hour)
		rotateWithExpiries := func(expiries map[api.Key]time.Time) Outcome {
			f.editScopedCaps(func(p *api.WalletPolicy) { p.Agents, p.AgentExpiry = listKeys(agent1, agent2), expiries })
			return f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, NewKey: &agent2.key, Wallets: []string{"w"}})
		}
		f.expect(rotateWithExpiries(map[api.Key]time.Time{agent1.key: expiry}), expected)
		f.expect(rotateWithExpiries(map[api.Key]time.Time{agent1.key: expiry, agent2.key: expiry.Add(time.Hour)}), "ok")
		f.expect(rotateWithExpiries(nil), "ok")
	})
}

func TestPasskeyAddsNoExpiredAgent(t *testing.T) {
	compareVersions(t, "ok", "forbidden", func(f *fixture, expected string) {
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.People = map[string]api.Person{"first": newPerson(nil, phone1)} }), "ok")
		f.expect(f.editWalletAs(phone1, func(p *api.WalletPolicy) {
			p.Agents, p.AgentExpiry = listKeys(agent1, unauthorized), map[api.Key]time.Time{unauthorized.key: time.Unix(0, 0).UTC()}
		}), expected)
	})
}

func TestRotationAfterARollbackCountsEachPaymentOnce(t *testing.T) {
	compareVersions(t, "agent_total_cap_exceeded", "signing", func(f *fixture, expected string) {
		f.limitAgent(agent1, 1000, 100)
		f.finish(f.pay(agent1, "first", 0, 60))
		f.rotateKey(agent1, unauthorized)
		f.finish(f.pay(unauthorized, "second", 0, 5))
		f.limitAgent(agent1, 1000, 100)
		f.finish(f.pay(agent1, "third", 0, 1))
		f.rotateKey(agent1, unauthorized)
		f.expect(f.pay(unauthorized, "excess", 0, 35), "agent_total_cap_exceeded")
		f.expect(f.pay(unauthorized, "rest", 0, 34), expected)
	})
}

// The fingerprints of these two results of newPayee are equal.
const collidingPayee1, collidingPayee2 = 25123, 86395

func TestPayeesWithOneFingerprintHaveTheirOwnCaps(t *testing.T) {
	compareVersions(t, "payee_cap_exceeded", "signing", func(f *fixture, expected string) {
		f.editScopedCaps(func(p *api.WalletPolicy) {
			p.Payees, p.PayeeDailyCap = []api.Address{newPayee(collidingPayee1), newPayee(collidingPayee2)}, new(api.Amount(100))
		})
		reserved := f.pay(agent1, "first", collidingPayee1, 100)
		f.expect(f.pay(agent1, "while-reserved", collidingPayee2, 1), expected)
		f.expect(f.finish(reserved), "signed")
		f.expect(f.pay(agent1, "while-signed", collidingPayee2, 99), expected)
		f.expect(f.pay(agent1, "excess", collidingPayee1, 1), "payee_cap_exceeded")
	})
}

func TestPayeesWithOneFingerprintShareNoTotalFromBeforeTheCap(t *testing.T) {
	compareVersions(t, "payee_cap_exceeded", "signing", func(f *fixture, expected string) {
		f.editScopedCaps(func(p *api.WalletPolicy) {
			p.Payees = []api.Address{newPayee(collidingPayee1), newPayee(collidingPayee2)}
		})
		f.expect(f.finish(f.pay(agent1, "first", collidingPayee1, 100)), "signed")
		f.editScopedCaps(func(p *api.WalletPolicy) { p.PayeeDailyCap = new(api.Amount(100)) })
		f.expect(f.pay(agent1, "other", collidingPayee2, 100), expected)
		f.expect(f.pay(agent1, "excess", collidingPayee1, 1), "payee_cap_exceeded")
	})
}
