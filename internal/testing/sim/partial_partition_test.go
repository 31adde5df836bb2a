package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The leader loses its links to two operators, and the links of a third become slow. Three operators stay well connected.
func TestPartialPartitionOfTheLeaderDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const seedCount = 60
	var violation error
	for seed := uint64(1); seed <= seedCount && violation == nil; seed++ {
		runScenario(t, seed, func(w *world) {
			s := newScenario(w)
			s.wallet = s.addWallet(1000 * paymentAmount)
			s.setLatency(35 * time.Millisecond)
			s.runFor(2*time.Second + s.drawDuration(time.Second))
			leader := s.findLeader(0)
			others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader })
			first, slow, last := others[0], others[2], others[3]
			for _, cut := range []route{{slow, first}, {first, slow}, {last, slow}, {slow, leader}, {leader, first}, {first, leader}, {leader, last}, {last, leader}} {
				s.network.impairments[cut] = impairment{isCut: true}
			}
			s.schedule(170*time.Millisecond, func() {
				delay := impairment{delay: 111 * time.Millisecond, retransmissionPercent: 5}
				s.network.impair([]*node{slow}, s.nodes, delay)
				s.network.impair(s.nodes, []*node{slow}, delay)
			})
			for end := s.now + 3*time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
				start := s.now
				s.putPayment(s.newValidPayment(), func() {
					if wait := s.now - start; wait > 2*time.Second {
						violation = fmt.Errorf("seed %d: a payment waited %v, expected at most 2 s", seed, wait)
					}
				})
			}
			s.waitForCalls(setupTimeout)
		})
	}
	if violation != nil {
		t.Error(violation)
	}
}
