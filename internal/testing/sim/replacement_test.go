package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (w *world) findNode(operator cluster.Operator) *node {
	return w.listNodes(cluster.NewOperatorSet(operator))[0]
}

func (w *world) waitUntilReady(n *node) {
	w.waitUntil(epochTimeout, "the node is ready", func() bool { return n.process != nil && n.process.set != nil && n.process.set.IsReady() })
}

// killLeaderAtSignature has the leader return a signature, and kills it before it proposes the record.
func (s *scenario) killLeaderAtSignature() (killed *node, p *payment, signature []byte) {
	killed, p = s.findLeader(0), s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1})
	submitCommand(killed.process.set, 0, s.signPayment(p), func(outcome ledger.Outcome, _ error) {
		if outcome.Payment != nil {
			signature = outcome.Payment.Signature
			killed.rewrite = func(*packet) []*packet { return nil }
		}
	})
	s.waitUntil(history.MaxWait, "the leader has returned a signature", func() bool { return signature != nil })
	killed.kill()
	committed := s.monitor.references[0].ledger
	s.require(len(committed.ListOpenSeals())+len(committed.ListUndecidedRounds()) == 1, "the signature was recorded")
	return killed, p, signature
}

func (s *scenario) requireSignature(p *payment, expected []byte) {
	p.answer = nil
	s.require(slices.Equal(s.pay(p, api.StatusSigned).Signature, expected), "payment %s has another signature", p.requestID)
}

// Operator 4 never returns. Each of the other first operators is killed with an unrecorded signature, and is then replaced.
func TestReturnedSignaturesSurviveReplacementsWithAnOperatorDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, chain := range []api.Chain{api.ChainBase, api.ChainSolana} {
		t.Run(chain.String(), func(t *testing.T) {
			runSeeds(t, min(*epochSeedCount, 2), func(w *world) {
				w.startBaseCluster(chain)
				s, signatures := &scenario{w, w.wallets[0]}, map[*payment][]byte{}
				replaceOperator := func(operator cluster.Operator) {
					states := []byte("rrrcr")
					states[operator-1] = 'n'
					s.startEpoch(string(states))
					s.waitUntilReady(s.findNode(operator))
				}
				s.findNode(4).kill()
				replaceOperator(5)
				s.forceLeader(s.listNodes(0b10000), func() bool { return s.findLeader(0) != nil && s.findLeader(0) != s.findNode(5) })
				s.waitUntilReady(s.findNode(5))
				for range 2 {
					s.runFor(time.Second)
					killed, p, signature := s.killLeaderAtSignature()
					s.requireSignature(p, signature)
					signatures[p] = signature
					replaceOperator(killed.id.Operator())
				}
				replaceOperator(4)
				s.waitForRetirement()
				for _, p := range s.payments {
					s.requireSignature(p, signatures[p])
				}
			})
		})
	}
}

// requireNoCertificate proposes states for some seconds. The proposal is repeated afterwards too.
func (s *scenario) requireNoCertificate(states string) {
	current := s.findNewestChain().GetNewest()
	s.submitProposal(s.draftProposal(current, states))
	s.runFor(3 * time.Second)
	s.require(s.findNewestChain().GetNewest().Epoch == current.Epoch, "the proposal %s has a certificate", states)
}

func TestEpochWaitsForTheHoldersOfAnOpenSeal(t *testing.T) {
	runScript(t, func(s *scenario) {
		dropShares := func(rewrite func(*packet) []*packet) {
			for _, n := range s.nodes {
				n.rewrite = rewrite
			}
		}
		dropShares(dropMessages[*peerproto.MaskShares])
		p := s.newValidPayment()
		submitCommand(s.findLeader(0).process.set, 0, s.signPayment(p), func(ledger.Outcome, error) {})
		s.runFor(100 * time.Millisecond)
		for _, states := range []string{"rrrrn", "rrrnr"} {
			s.startEpoch(states)
			s.waitForRetirement()
		}
		s.requireNoCertificate("rrnrr")
		dropShares(nil)
		s.waitForSwitch(3)
		s.waitForRetirement()
		s.pay(p, api.StatusSigned)
	})
}

func TestEpochWaitsForTheHoldersOfALaterWallet(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.wallet = s.addWallet(dailyCap)
		s.nodes[2].rewrite = dropMessages[*peerproto.KeyProposal]
		s.nodes[2].start()
		s.waitUntilReady(s.nodes[2])
		s.requireNoCertificate("rrrcn")
		s.nodes[2].rewrite = nil
		s.waitForSwitch(1)
	})
}

func TestEpochWaitsForThreeContinuingVotersOfEveryShard(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0b01100, 2)
		listLost := func() []*node {
			return slices.DeleteFunc(s.listNodes(0b01100), func(n *node) bool { return n.getStatus(0).IsVoter || !n.getStatus(1).IsVoter })
		}
		s.waitUntil(time.Minute, "operators 3 and 4 have a node with only shard 1", func() bool { return len(listLost()) == 2 && s.hasConverged() })
		s.runFor(2 * time.Second)
		lost := listLost()
		for _, n := range lost {
			n.kill()
			n.storage.wipe()
		}
		s.requireNoCertificate("rrrrn")
		for _, n := range lost {
			n.start()
		}
		s.waitForSwitch(1)
	})
}

func TestNodeWithOnlyItsNewestKeyFileSigns(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, chain := range []api.Chain{api.ChainBase, api.ChainSolana} {
		t.Run(chain.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				w.startBaseCluster(chain)
				w.nodes[4].kill()
				w.startEpoch("rrrrc")
				w.runFor(3 * time.Second)
				restored := w.nodes[3]
				restored.kill()
				restored.storage.wipe()
				restored.keyFiles = secrets.NewStore(4, *restored.keyFiles.FindKeyFile(restored.manifests.GetNewest()))
				restored.start()
				w.waitUntilReady(restored)
				w.nodes[2].kill()
				w.signPayments(2)
			})
		})
	}
}

func TestNodeWithoutAnEarlierKeyFileIsUnreadyUntilItHasNewShares(t *testing.T) {
	runScript(t, func(s *scenario) {
		restored := s.nodes[3]
		restored.rewrite = dropMessages[*peerproto.KeyProposal]
		s.startEpoch("rrrrr")
		s.runFor(3 * time.Second)
		restored.kill()
		restored.keyFiles = secrets.NewStore(4, *restored.keyFiles.FindKeyFile(restored.manifests.GetNewest()))
		restored.start()
		s.runFor(3 * time.Second)
		status := restored.getStatus(0)
		s.require(status.IsTrusted() && !restored.process.set.IsReady(), "the node is ready without usable shares, or has not caught up")
		restored.rewrite = nil
		s.waitUntilReady(restored)
	})
}

func TestSealThatCannotOpenStopsNoReadOfAnotherBusiness(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.MaskShares]
		}
		submitCommand(s.findLeader(0).process.set, 0, s.signPayment(s.newValidPayment()), func(ledger.Outcome, error) {})
		s.runFor(100 * time.Millisecond)
		results := map[string]error{}
		for _, business := range []string{s.wallet.business.name, "other"} {
			s.findLeader(0).process.set.GetShards()[0].Read(business, func(_ *ledger.Ledger, err error) { results[business] = err })
		}
		s.runFor(400 * time.Millisecond)
		err, isAnswered := results["other"]
		s.require(len(results) == 1 && isAnswered && err == nil, "the reads have the results %v, expected only the success of the other business's", results)
		for _, n := range s.nodes {
			n.rewrite = nil
		}
		s.waitUntil(history.MaxWait, "the read of the seal's business has ended", func() bool { return len(results) == 2 })
		s.require(results[s.wallet.business.name] == nil, "the read has failed although the seal has opened")
	})
}
