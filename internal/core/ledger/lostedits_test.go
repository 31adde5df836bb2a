package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The admins edit the wallet's payees, its use of a list and that list, and send and correct lines, in random orders.
func TestLostPaymentCountsAsUnlistedInEitherOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	const payeeCount = 3
	for seed := range uint64(120) {
		f, random := newFixtureOfVersion(t, []logformat.EntryVersion{logformat.EntryVersion5, 0}[seed/60]), rand.New(rand.NewPCG(seed, 0))
		f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 1000})
		own, members, usesList := []int{0, 1, 2}, []int{0, 1, 2}, true
		toAddresses := func(payees []int) (addresses []api.Address) {
			for _, payee := range payees {
				addresses = append(addresses, newPayee(payee))
			}
			return addresses
		}
		var isAlwaysOwn, isAlwaysInList [payeeCount]bool
		editPolicies := func() {
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) {
				p.PayeeLists = map[string][]api.Address{"sellers": toAddresses(append(members, payeeCount))}
			}), "ok")
			f.editScopedCaps(func(p *api.WalletPolicy) {
				if p.Payees, p.PayeeLists = toAddresses(own), nil; usesList {
					p.PayeeLists = []string{"sellers"}
				}
			})
			for payee := range payeeCount {
				isAlwaysOwn[payee] = isAlwaysOwn[payee] && slices.Contains(own, payee)
				isAlwaysInList[payee] = isAlwaysInList[payee] && usesList && slices.Contains(members, payee)
			}
		}
		drawEdit := func() {
			switch payees := random.Perm(payeeCount)[:1+random.IntN(payeeCount)]; random.IntN(3) {
			case 0:
				own = payees
			case 1:
				members = payees
			default:
				usesList = !usesList
			}
			editPolicies()
		}
		drawEdit()
		f.recoverShard(logformat.Recovery{})
		for payee := range payeeCount {
			isAlwaysOwn[payee], isAlwaysInList[payee] = slices.Contains(own, payee), usesList && slices.Contains(members, payee)
		}
		var lines [payeeCount]api.LostPayment
		for step := range 12 {
			if payee := random.IntN(payeeCount); random.IntN(2) == 0 {
				if drawEdit(); f.usesOffsets() { // The unfreeze needs this list.
					f.expect(f.reconcile(), "ok")
				}
			} else {
				line := newLostPayment(fmt.Sprint("lost-", payee), api.Amount(1+random.IntN(10)*12+step))
				if line.Payee, line.IsUnlistedPayee = newPayee(payee), lines[payee].IsUnlistedPayee; random.IntN(4) == 0 {
					line.IsUnlistedPayee = new(random.IntN(2) == 0)
				}
				lines[payee] = line
				f.expect(f.reconcile(line), "ok")
			}
			var expected api.Amount
			for payee, line := range lines {
				if class := line.GetPayeeClass(); class == api.PayeeUnlisted || class == api.PayeeUnstated && !isAlwaysOwn[payee] && !isAlwaysInList[payee] {
					expected += line.Amount
				}
			}
			if actual := f.getListedBudget().Unlisted.Signed; actual != expected {
				t.Fatalf("seed %d, step %d: the unlisted total is %d, expected %d", seed, step, actual, expected)
			}
		}
	}
}

func TestRepeatedRemovalOfAPayeeUsesTheUnlistedCaps(t *testing.T) {
	f, lost := newFixtureOfVersion(t, logformat.EntryVersion5), newLostPayment("lost", 100)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	f.recoverShard(logformat.Recovery{})
	lost.Fee = 5000
	f.reconcileAndUnfreeze(lost)
	feesBefore := f.getListedBudget().Unlisted.FeesRemaining
	f.expectUnlistedBudget(0, 0)
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(1)} })
	f.expect(f.pay(agent1, "second", unlistedPayee, 1), "unlisted_cap_exceeded")
	expectEqual(t, "remaining fees", f.getListedBudget().Unlisted.FeesRemaining, feesBefore-lost.Fee)
	f.advance(24 * time.Hour)
	f.expect(f.pay(agent1, "third", unlistedPayee, 100), "signing")
}

func TestAgentLimitsWaitForTheAgentsOfLostPayments(t *testing.T) {
	for _, namesAgent := range []bool{false, true} {
		f, lost := newFixtureOfVersion(t, logformat.EntryVersion5), newLostPayment("lost", 90)
		f.recoverShard(logformat.Recovery{})
		f.expect(f.reconcile(lost), "ok")
		f.expect(f.editWallet(func(p *api.WalletPolicy) {
			p.AgentLimits = map[api.Key]api.AgentLimits{agent1.key: {DailyCap: new(api.Amount(100))}}
		}), "invalid_request")
		var expected api.Amount
		if namesAgent {
			lost.Agent, expected = agent1.key, lost.Amount
			f.expect(f.reconcile(lost), "ok")
		} else {
			f.expect(f.unfreezeBusiness(), "ok")
		}
		f.limitAgent(agent1, 100, 100)
		f.expectAgentBudget(agent1, expected, expected, 0)
	}
}

func TestLineWithUnlistedPayeeIsMalformedInEntryVersion4(t *testing.T) {
	compareVersions(t, "no outcome", "ok", func(f *fixture, expected string) {
		f.recoverShard(logformat.Recovery{})
		lost := newLostPayment("lost", 1)
		lost.IsUnlistedPayee = new(false)
		f.expect(f.reconcile(lost), expected)
	})
}
