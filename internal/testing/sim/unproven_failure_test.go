package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/wire"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkBadSignerIsAvoided stops one operator. Another sends wrong signature shares, and editShare keeps its mask
// shares from proving the failure.
func (s *scenario) checkBadSignerIsAvoided(editShare func(*wire.MaskShare)) error {
	const paymentCount = 10
	wallet, dishonest := s.addWallet(2*paymentCount*paymentAmount), s.nodes[1]
	dishonest.isDishonest = true
	dishonest.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message wire.Message) {
		if reply, isReply := message.(*wire.SignReply); isReply {
			corruptScalar(&reply.Masked)
		} else if share, isShare := message.(*wire.MaskShare); isShare {
			editShare(share)
		}
	})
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
		err := s.checkBadSignerIsAvoided(func(share *wire.MaskShare) { share.Signature = nil })
		s.require(err == nil, "%v", err)
	})
}

func TestBadSignerWithAWrongMaskShareIsAvoidedAmongFour(t *testing.T) {
	runScript(t, func(s *scenario) {
		knownbug.ExpectFailure(t, s.checkBadSignerIsAvoided(func(share *wire.MaskShare) { corruptScalar(&share.Share) }))
	})
}
