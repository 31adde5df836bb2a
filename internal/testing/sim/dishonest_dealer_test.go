package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (s *scenario) getUnconfirmedOperators() []int {
	state := s.monitor.references[0].ledger
	return must(state.GetWallet(s.credentials.admin.key, s.wallet.business.name, s.wallet.name, state.GetHead().Time)).UnconfirmedOperators
}

func TestHonestOperatorsSignWithoutTheDishonestDealers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		for _, dealers := range []cluster.OperatorSet{cluster.NewOperatorSet(2), cluster.NewOperatorSet(2, 3)} {
			for _, withholdsVerdicts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v, %d dishonest, withholds verdicts %t", chain, dealers.Len(), withholdsVerdicts), func(t *testing.T) {
					t.Parallel()
					runScenario(t, 1, func(w *world) {
						w.hasBaseWallets = chain == api.ChainBase
						newScenario(w).runDishonestDealers(chain, dealers, withholdsVerdicts)
					})
				})
			}
		}
	}
}

// runDishonestDealers makes dealers give operators 4 and 5 bad shares, refuse all repairs, and stop
// once the wallet is returned.
func (s *scenario) runDishonestDealers(chain api.Chain, dealers cluster.OperatorSet, withholdsVerdicts bool) {
	var expectedUnconfirmed []int
	for _, n := range s.listNodes(dealers) {
		n.isDishonest = true
		n.corruptDealings(cluster.NewOperatorSet(4, 5))
		n.interceptKeyMessages(logformat.KeyRepair)
		if withholdsVerdicts {
			n.interceptKeyMessages(logformat.KeyAcceptance, logformat.KeyConfirmation)
			expectedUnconfirmed = dealers.ListNumbers()
		}
	}
	victims := s.nodes[3:]
	s.network.impair(victims, s.nodes[:1], impairment{delay: 20 * time.Millisecond}) // operators 1 to 3 deal
	s.createWallets(s.businesses[0], chain, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
	s.waitForCalls(setupTimeout)
	s.wallet = s.wallets[1]
	for _, n := range s.listNodes(dealers) {
		n.kill()
	}
	s.runFor(time.Second)
	s.pay(s.newValidPayment(), api.StatusSigned)
	s.require(s.getAddedBatch().Excluded == dealers, "dealers %05b are excluded, expected %05b", s.getAddedBatch().Excluded, dealers)
	s.require(slices.Equal(s.wallet.unconfirmed, expectedUnconfirmed), "%v are unconfirmed, expected %v", s.wallet.unconfirmed, expectedUnconfirmed)
	s.require(s.hasAlarm(alarm.BadKeyShare, victims...), "no victim raised an alarm")
}

// The victims' complaints reach no operator. Two dishonest operators also send their timeouts at once.
func TestLeaderCannotSkipTheVerdictsUnnoticed(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[1].corruptDealings(cluster.NewOperatorSet(4, 5))
		for _, victim := range s.nodes[3:] {
			victim.rewrite = dropMessages[*peerproto.DealingComplaint]
			victim.interceptKeyMessages(logformat.KeyDealing, logformat.KeyComplaint, logformat.KeyRepairRequest)
		}
		s.createWallets(s.businesses[0], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
		s.runFor(500 * time.Millisecond)
		for _, n := range s.nodes[1:3] {
			operator := n.id.Operator()
			timeout := s.getAddedBatch().SignMessage(s.credentials.manifest, 0, s.credentials.secrets[operator-1].Identity, operator, logformat.KeyTimeout, nil)
			n.process.Send(s.nodes[0].id, 0, &peerproto.KeyProposal{KeyMessage: timeout})
		}
		s.runFor(2 * time.Second)
		batch := s.getAddedBatch()
		s.require(batch.TimedOut == cluster.NewOperatorSet(2, 3) && batch.Confirmed == 0,
			"operators %05b timed out and %05b signed the address, expected only the timeouts of 2 and 3", batch.TimedOut, batch.Confirmed)
		s.waitForCalls(setupTimeout)
		s.require(slices.Equal(s.wallets[1].unconfirmed, []int{4, 5}), "operators %v are unconfirmed, expected 4 and 5", s.wallets[1].unconfirmed)
	})
}

func TestWalletIsUnconfirmedUntilAllOperatorsHoldShares(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.require(s.wallet.unconfirmed == nil, "operators %v are unconfirmed on a healthy cluster", s.wallet.unconfirmed)
		dealer, start := s.nodes[1], s.now
		dealer.corruptDealings(cluster.NewOperatorSet(4, 5))
		dealer.interceptKeyMessages(logformat.KeyRepair)
		s.addWalletWhileTwoAreDown()
		s.require(s.now-start < time.Second, "the creation took %v, so it waited for operators that are down", s.now-start)
		s.runFor(10 * time.Second)
		s.require(slices.Equal(s.getUnconfirmedOperators(), []int{4, 5}), "operators %v are unconfirmed, expected 4 and 5", s.getUnconfirmedOperators())
		dealer.rewrite = nil
		s.waitUntil(setupTimeout, "all operators have confirmed", func() bool { return s.getUnconfirmedOperators() == nil })
	})
}

// Operator 2 deals bad shares to operators 4 and 5, and operator 1 leads. Both send their timeouts, so
// only that of operator 3 is missing.
func TestDishonestLeaderCannotHideBadDealing(t *testing.T) {
	t.Parallel()
	for name, isDropped := range map[string]func(from, to cluster.Operator, message peerproto.Message) bool{
		"drops the complaints": func(_, to cluster.Operator, message peerproto.Message) bool {
			proposal, isProposal := message.(*peerproto.KeyProposal)
			return isProposal && proposal.Kind == logformat.KeyComplaint && to <= 2
		},
		"withholds the log": func(from, to cluster.Operator, message peerproto.Message) bool {
			_, isReplication := message.(*peerproto.ReplicaMessage)
			return isReplication && from <= 2 && to >= 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.nodes[1].corruptDealings(cluster.NewOperatorSet(4, 5))
				s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 20 * time.Millisecond}) // operators 1 to 3 deal
				for _, n := range s.nodes {
					earlier := n.rewrite
					n.isDishonest = n.id.Operator() <= 2
					n.rewrite = func(sent *packet) []*packet {
						_, message, _ := peerproto.DecodeMessage(sent.data)
						if _, isForwarded := message.(*peerproto.ForwardedDealing); isForwarded && n.isDishonest || isDropped(n.id.Operator(), sent.to.Operator(), message) {
							return nil
						} else if earlier != nil {
							return earlier(sent)
						}
						return []*packet{sent}
					}
				}
				s.createWallets(s.businesses[0], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
				s.runFor(10 * time.Second)
				batch := s.getAddedBatch()
				s.require(batch.Excluded.Contains(2) || batch.FindDealing(2) >= 0 && batch.Confirmed == 0,
					"operators %05b signed the address, and the bad dealing has index %d", batch.Confirmed, batch.FindDealing(2))
				s.nodes[0].kill()
				s.nodes[1].kill()
				s.waitForCalls(setupTimeout)
				s.runFor(5 * time.Second)
				s.wallet = s.wallets[1]
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.require(s.getAddedBatch().Excluded == cluster.NewOperatorSet(2), "dealers %05b are excluded, expected operator 2", s.getAddedBatch().Excluded)
			})
		})
	}
}

func TestCreationDoesNotWaitForASiblingWithoutAReplica(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[4].kill()
		s.addNode(cluster.NewNodeID(5, 2)).start()
		s.runFor(time.Second)
		start := s.now
		s.createWallets(s.businesses[0], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
		s.waitForCalls(setupTimeout)
		s.require(len(s.wallets) == 2 && s.now-start < time.Second, "there are %d wallets after %v, expected 2 within 1 s", len(s.wallets), s.now-start)
	})
}
