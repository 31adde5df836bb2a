package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The lost log made the edit, and then signed the payment.
func TestEditThatIsRepeatedAfterTheUnfreezeCountsALostPayment(t *testing.T) {
	for name, test := range map[string]struct {
		repeatEdit   func(*fixture)
		completeLine func(*api.LostPayment)
		expected     string
	}{
		"payee": {
			func(f *fixture) {
				f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(1)} })
			},
			func(line *api.LostPayment) { line.IsUnlistedPayee = new(true) }, "unlisted_cap_exceeded",
		},
		"agent limits": {
			func(f *fixture) { f.limitAgent(agent1, 100, 100) },
			func(line *api.LostPayment) { line.Agent = agent1.key }, "agent_total_cap_exceeded",
		},
		"group": {
			func(f *fixture) {
				f.expect(f.setGroups(api.GroupLimits{DailyCap: new(api.Amount(100))}, "a"), "ok")
				f.expect(f.moveWallet("w", "a"), "ok")
			},
			func(line *api.LostPayment) { line.Groups = []string{"a"} }, "group_cap_exceeded",
		},
	} {
		t.Run(name, func(t *testing.T) {
			payAboveCap := func(isLineCorrected bool) Outcome {
				f, lost := newFixture(t), newLostPayment("lost", 100)
				f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
				f.recoverShard(logformat.Recovery{})
				f.reconcileAndUnfreeze(lost)
				if test.repeatEdit(f); isLineCorrected {
					f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
					test.completeLine(&lost)
					f.reconcileAndUnfreeze(lost)
				}
				return f.pay(agent1, "excess", unlistedPayee, 1)
			}
			if err := compareSummary(payAboveCap(true), test.expected); err != nil {
				t.Fatalf("with a corrected line: %v", err)
			}
			knownbug.ExpectFailure(t, compareSummary(payAboveCap(false), test.expected))
		})
	}
}

// The lost log added the payee and then paid it.
func TestLineWithoutAPayeeClassUsesNoUnlistedCapAfterALostEdit(t *testing.T) {
	f, lost := newFixture(t), newLostPayment("lost", 100)
	lost.Payee = newPayee(unlistedPayee + 1)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	f.recoverShard(logformat.Recovery{})
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = append(p.Payees, lost.Payee) })
	f.reconcileAndUnfreeze(lost)
	knownbug.ExpectFailure(t, compareSummary(f.pay(agent1, "allowed", unlistedPayee, 1), "signing"))
}

func TestWaitingPaymentWithoutALineUsesNoUnlistedCap(t *testing.T) {
	f := newFixtureWithWaitingUnlistedPayment(t)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze()
	knownbug.ExpectFailure(t, compareSummary(f.pay(agent1, "allowed", unlistedPayee, 1), "signing"))
}

func TestLineOfAKeyThatWasAddedAgainCountsForNoSuccessorByDefault(t *testing.T) {
	for name, areEditsLost := range map[string]bool{"surviving edits": false, "lost edits": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if f.limitAgent(agent1, 100, 100); areEditsLost {
				f.recoverShard(logformat.Recovery{})
			}
			f.rotateKey(agent1, admin2)
			if f.limitAgent(agent1, 100, 100); !areEditsLost {
				f.recoverShard(logformat.Recovery{})
			}
			f.listLostPayment(agent1, "lost", 60)
			f.limitAgent(admin2, 100, 100)
			f.expect(f.unfreezeBusiness(), "ok")
			knownbug.ExpectFailure(t, compareSummary(f.pay(admin2, "successor", 0, 50), "signing"))
		})
	}
}
