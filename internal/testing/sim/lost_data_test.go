package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkSignatureIsStored returns an error if a linearizable read does not show p as signed.
func (s *scenario) checkSignatureIsStored(p *payment) (violation error) {
	s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		outcome.Payment, err = state.GetPayment(s.credentials.agent.key, p.wallet.business.name, p.wallet.name, p.requestID, now)
		return outcome, err
	}, func(answer response) {
		if answer.Payment == nil || answer.Payment.Status != api.StatusSigned {
			violation = fmt.Errorf("a signed payment reads as %+v with problem %w", answer.Payment, answer.Problem)
		}
	})
	s.waitForCalls(completionTimeout)
	return violation
}

// payOnFirstThreeNodes returns a signed payment that operators 4 and 5 lack, and stops the other three.
func (s *scenario) payOnFirstThreeNodes() *payment {
	s.network.partition(s.nodes[:3], s.nodes[3:])
	p := s.newValidPayment()
	s.pay(p, api.StatusSigned)
	for _, n := range s.nodes[:3] {
		n.kill()
	}
	s.runFor(2 * deadLinkTimeout)
	s.network.heal()
	s.monitor.references = nil
	return p
}

// payOnAllNodes returns a signed payment that all five disks hold.
func (s *scenario) payOnAllNodes() *payment {
	p := s.newValidPayment()
	s.pay(p, api.StatusSigned)
	s.runFor(time.Second)
	return p
}

func TestLossOfThreeDisksKeepsTheSurvivorsPaymentsAndFreezes(t *testing.T) {
	runScript(t, func(s *scenario) {
		kept, lost := s.payOnAllNodes(), s.payOnFirstThreeNodes()
		s.recoverFromLoss(4, s.nodes[:3]...)
		s.healOperators(cluster.AllOperators)
		s.waitForRecovery(cluster.AllOperators)
		mustSucceed(s.checkSignatureIsStored(kept))
		s.require(s.checkSignatureIsStored(lost) != nil, "a survivor has payment %s", lost.requestID)
		retry := s.submitOnSide(s.nodes, s.signPayment(lost)).Payment
		s.require(retry == nil || retry.Status == api.StatusFailed, "the retry of the lost payment is %+v, expected no signature or refusal", retry)
		s.require(s.spend(s.nodes) == 0, "the recovered shard signs before an unfreeze")
	})
}

func TestUndetectedRollbacksLoseOnlyPaymentsAfterTheImage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restoredCount int
		trust         disk.Trust
		isUndetected  bool
	}{
		"one image with its anchor":  {1, disk.TrustUnproven, false},
		"two images without anchors": {2, disk.TrustRestored, false},
		"two images with anchors":    {2, disk.TrustUnproven, true},
		"false vouch":                {1, disk.TrustProven, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				earlier := s.payOnAllNodes()
				images := []diskImage{s.nodes[0].storage.disks.clone(), s.nodes[1].storage.disks.clone()}
				later := s.payOnFirstThreeNodes()
				for i, n := range s.nodes[:test.restoredCount] {
					n.storage.disks, n.storage.trust = images[i], test.trust
					n.start()
				}
				s.runFor(recoveryTimeout)
				s.require(s.findLeader(0) != nil == test.isUndetected, "without the payment's last holder, a leader is expected: %t", test.isUndetected)
				if !test.isUndetected {
					s.startInOrder(s.nodes[test.restoredCount:3]...)
					mustSucceed(s.checkSignatureIsStored(later))
				} else {
					knownbug.ExpectFailure(t, s.checkSignatureIsStored(later))
				}
				mustSucceed(s.checkSignatureIsStored(earlier))
			})
		})
	}
}

func TestFiveImagesWithAnchorsKeepTheirPaymentsAndTotals(t *testing.T) {
	runScript(t, func(s *scenario) {
		earlier := s.payOnAllNodes()
		var images []diskImage
		for _, n := range s.nodes {
			images = append(images, n.storage.disks.clone())
		}
		s.payOnAllNodes()
		s.killAll()
		s.monitor.references = nil
		for i, n := range s.nodes {
			n.storage.restore(images[i])
		}
		s.startInOrder(s.nodes...)
		mustSucceed(s.checkSignatureIsStored(earlier))
		total := s.spend(s.nodes)
		s.require(total == dailyCap-paymentAmount, "the restored log signed %s, expected the cap less the images' payment", total)
	})
}
