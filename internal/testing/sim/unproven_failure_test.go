package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// checkBadSignerIsAvoided stops one operator. Another sends wrong signature shares, and editShare keeps its mask
// shares from proving the failure.
func (s *scenario) checkBadSignerIsAvoided(editShare func(*peerproto.MaskShare)) error {
	const paymentCount = 10
	wallet, dishonest := s.addWallet(2*paymentCount*paymentAmount), s.nodes[1]
	dishonest.isDishonest = true
	dishonest.rewrite = rewriteMembers(func(reply *peerproto.MemberReply) { corruptScalar(&reply.Masked) }, editShare)
	s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 20 * time.Millisecond})
	s.nodes[4].kill()
	s.runFor(time.Second)
	spoiledCount := 0
	for range paymentCount {
		p := s.newPayment(wallet, history.Request{Payee: wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonBadShare})
		s.putPayment(p, nil)
		if s.runFor(3 * time.Second); p.answer == nil || p.answer.Status != api.StatusSigned {
			spoiledCount++
		}
	}
	if spoiledCount != 1 {
		return fmt.Errorf("%d of %d payments are not signed, expected 1", spoiledCount, paymentCount)
	}
	return nil
}

func TestBadSignerWithAnUnsignedMaskShareIsAvoidedAmongFour(t *testing.T) {
	runScript(t, func(s *scenario) {
		err := s.checkBadSignerIsAvoided(func(share *peerproto.MaskShare) { share.Signature = nil })
		s.require(err == nil, "%v", err)
	})
}

func TestBadSignerWithAWrongMaskShareIsAvoidedAmongFour(t *testing.T) {
	runScript(t, func(s *scenario) {
		err := s.checkBadSignerIsAvoided(func(share *peerproto.MaskShare) { corruptScalar(&share.Share) })
		s.require(err == nil, "%v", err)
	})
}

func TestPaymentWithAWrongMaskShareEndsOnceTheFifthOperatorReturns(t *testing.T) {
	runScript(t, func(s *scenario) {
		firstIndex := len(s.payments)
		err := s.checkBadSignerIsAvoided(func(share *peerproto.MaskShare) { corruptScalar(&share.Share) })
		s.require(err == nil, "%v", err)
		spoiled := s.payments[firstIndex]
		s.require(spoiled.answer == nil || !spoiled.answer.Status.IsFinal(), "four operators have answered %+v without a proof", spoiled.answer)
		s.nodes[4].start()
		s.waitUntil(recoveryTimeout, "the spoiled payment has failed", func() bool { return spoiled.answer != nil && spoiled.answer.Status == api.StatusFailed })
	})
}

func TestSignerThatStallsOpeningsIsAvoidedAmongFour(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		chain           api.Chain
		dropsMaskShares bool
		maxSpoiledCount int
	}{{api.ChainSolana, false, 1}, {api.ChainSolana, true, 1}, {api.ChainBase, false, 2}, {api.ChainBase, true, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runSeeds(t, limitUnderRace(3), func(w *world) {
				leader, followers := w.startBaseCluster(test.chain)
				corruptShares := rewriteMembers(func(reply *peerproto.MemberReply) { reply.Masked[16] ^= 1 }, func(share *peerproto.MaskShare) { share.Share[8] ^= 1 })
				followers[0].isDishonest = true
				followers[0].rewrite = func(sent *packet) []*packet {
					if test.dropsMaskShares {
						remaining := dropMessages[*peerproto.MaskShares](sent)
						if len(remaining) == 0 {
							return nil
						}
						sent = remaining[0]
					}
					return corruptShares(sent)
				}
				w.network.impair(followers[1:], w.nodes, impairment{delay: 5 * time.Millisecond}) // The dishonest signer is the closest.
				followers[3].kill()
				w.runFor(time.Second)
				spoiledCount := 0
				for range 8 {
					if w.checkPaymentIsSigned(w.wallets[0]) != nil {
						spoiledCount++
					}
				}
				if spoiledCount == 0 || spoiledCount > test.maxSpoiledCount || leader.bans != 0 {
					w.fail("%d payments are not signed and the bans are %05b, expected 1 to %d and no ban", spoiledCount, leader.bans, test.maxSpoiledCount)
				}
			})
		})
	}
}
