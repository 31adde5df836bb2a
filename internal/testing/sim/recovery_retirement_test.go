package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Operator 5 takes part in the recoveries with a new node. Its first machine then returns, with or without a payment that they lost.
func TestReplicaFromBeforeARecoveryIsNotRetired(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		recoveryCount  int
		hasLostPayment bool
	}{{1, true}, {2, true}, {2, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.runFor(time.Second)
				returning, lost := s.nodes[4], s.newValidPayment()
				if test.hasLostPayment {
					s.nodes[0].kill()
					s.nodes[1].kill()
					s.runFor(2 * time.Second)
					s.pay(lost, api.StatusSigned)
					s.runFor(time.Second)
				}
				s.killAll()
				image, sibling := returning.storage.disks.clone(), s.addNode(cluster.NewNodeID(5, 2))
				for range test.recoveryCount {
					s.recoverFromLoss(1, s.nodes[1:]...)
					s.startInOrder(s.nodes[:4]...)
					s.startInOrder(sibling)
					s.waitForRecovery(cluster.AllOperators)
					for range 5 { // Each election adds an entry, so the next recovery lies beyond the returning log.
						leader := s.findLeader(0)
						leader.kill()
						s.startInOrder(leader)
					}
				}
				returning.storage.restore(image)
				s.startInOrder(returning)
				if !test.hasLostPayment {
					s.waitUntil(recoveryTimeout, "the returning replica has caught up or left", func() bool {
						status := returning.getStatus(0)
						return status.IsCaughtUp || !status.IsHosted
					})
					s.waitForRecovery(cluster.AllOperators)
					return
				}
				s.require(s.hasAlarm(alarm.HeadConflict, s.nodes...), "no node reports the conflict")
				s.expectDroppedPayment(t, lost)
			})
		})
	}
}
