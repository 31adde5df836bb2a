package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The second log's leader shows the returning replicas their rollback, so they take new IDs. The sides are down in turns, so both have signed.
func TestForkingOperatorReturnsToItsFirstLogBesideTheSecondsLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, hasEqualTerms := range map[string]bool{"equal terms": true, "a later term": false} {
		t.Run(name, func(t *testing.T) {
			runWithDishonest(t, 2, func(s *scenario, dishonest []*node) { s.returnToFirstLog(t, dishonest, hasEqualTerms) })
		})
	}
}

// returnToFirstLog forks the log, lets the dishonest nodes return to the first one, and recovers the shard.
func (s *scenario) returnToFirstLog(t *testing.T, dishonest []*node, hasEqualTerms bool) {
	t.Helper()
	s.monitor.references = nil
	honest := slices.Concat(s.nodes[1+len(dishonest):], s.nodes[:1])
	first, second := honest[:2], honest[2:]
	signOnSide := func(side []*node) *payment {
		s.runFor(5 * time.Second)
		p := s.newValidPayment()
		answer := s.submitOnSide(slices.Concat(dishonest, side), s.signPayment(p)).Payment
		s.require(answer != nil && answer.Status == api.StatusSigned, "the side answered %+v, expected a signature", answer)
		return p
	}
	startAll := func(nodes []*node) {
		for _, n := range nodes {
			n.start()
		}
	}
	s.killAll()
	var machines []stoppedMachine
	for _, n := range dishonest {
		machines = append(machines, stoppedMachine{n.storage.disks.clone(), disk.TrustProven})
	}
	switchMachines := func() {
		for i, n := range dishonest {
			machines[i] = n.switchMachine(machines[i])
		}
	}
	startAll(slices.Concat(dishonest, first))
	payments := []*payment{signOnSide(first)}
	s.killAll()
	switchMachines()
	startAll(second)
	if !hasEqualTerms {
		s.runFor(3 * time.Second)
		s.killAll()
		startAll(slices.Concat(dishonest, second))
	}
	payments = append(payments, signOnSide(second), signOnSide(second))

	s.forceLeader(slices.Concat(dishonest, second), func() bool { return slices.Contains(second, s.findLeader(0)) })
	firstID := dishonest[0].getStatus(0).ID
	// Heads would halt the leader. Without them, the first side's answers keep its quorum while the returning replicas collect reports.
	for _, n := range s.nodes {
		n.rewrite = dropMessages[*peerproto.Heads]
	}
	startAll(first)
	s.runFor(time.Second)
	switchMachines()
	s.runFor(100 * time.Millisecond)
	for _, n := range second {
		// The returning replicas poll again 535 ms after their start, and the leader can give up after running for 200 ms.
		n.process.pause(370 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	s.require(dishonest[0].getStatus(0).ID != firstID, "the returning replica has not noticed its rollback")
	for _, n := range s.nodes {
		n.rewrite = nil
	}
	s.runFor(3 * time.Second)
	s.require(s.spend(s.nodes) == 0, "a log signed after the sides had met")
	s.require(s.hasAlarm(alarm.ReplicaHalted, honest...), "no honest replica has halted")

	s.killAll()
	approvals := s.approvePlans(s.inspectNodes(s.inspectNodes(nil)))
	var dropped []byte
	for _, n := range s.nodes {
		for _, path := range must(n.newParticipantAt(t.TempDir()).ApplyToStore(stoppedStore{n.storage}, nil, approvals)).DroppedPaymentFiles {
			dropped = append(dropped, must(os.ReadFile(path))...)
		}
	}
	s.startInOrder(s.nodes...)
	s.waitForRecovery(cluster.AllOperators)
	for _, p := range payments {
		s.require(strings.Contains(string(dropped), fmt.Sprintf("%q", p.requestID)) || s.checkSignatureIsStored(p) == nil,
			"payment %s is neither stored nor listed as dropped", p.requestID)
	}
}
