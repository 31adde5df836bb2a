package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (w *world) startThreeBaseSigners() (leader *node, followers []*node) {
	leader, followers = w.startBaseCluster(api.ChainBase)
	followers[2].kill()
	followers[3].kill()
	w.runFor(time.Second)
	return leader, followers[:2]
}

// The only two followers cannot reach each other, so they abstain from every round, while the leader opens
// a session for each. The payments' retries add up to more rounds than a signer has room for.
func TestBaseBacklogIsSignedAfterAbstentions(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("the backlog takes minutes under the race detector")
	}
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startThreeBaseSigners()
		w.network.partition(followers[:1], followers[1:2])
		w.runFor(2 * deadLinkTimeout)
		for range dkls.MaxOpenMembers / 6 {
			w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
		}
		w.runFor(time.Second)
		w.network.heal()
		w.waitUntil(history.MaxWait, "the backlog is signed", w.arePaymentsFinal)
	})
}

func TestSlowBaseRoundIsNotHedgedWithItsOwnSigners(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		const paymentCount = 8
		leader, followers := w.startThreeBaseSigners()
		w.network.impair(followers, followers, impairment{delay: 100 * time.Millisecond})
		w.runFor(time.Second)
		w.signPayments(paymentCount)
		if count := leader.process.set.Coordinators.Counters.Rounds.Load(); count != paymentCount {
			w.fail("the leader started %d rounds, expected %d", count, paymentCount)
		}
	})
}

func TestLostBaseRoundIsRepeatedWithItsOwnSigners(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startThreeBaseSigners()
		isLost := false
		followers[0].rewrite = func(sent *packet) []*packet {
			_, message, _ := peerproto.DecodeMessage(sent.data)
			if _, isECDSA := message.(*peerproto.ECDSAMessage); isECDSA && !sent.isBulk && !isLost {
				isLost = true
				return nil
			}
			return []*packet{sent}
		}
		if w.signPayments(1); !isLost {
			w.fail("no session message was lost")
		}
	})
}
