package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// sleepDelay exceeds the time without work after which a shard sleeps.
const sleepDelay = 5 * time.Second

// countReplicaPackets returns the number of packets with Raft messages that the leader sends in the next second.
func (s *scenario) countReplicaPackets() (count int) {
	leader := s.findLeader(0)
	leader.rewrite = func(sent *packet) []*packet {
		if len(dropMessages[*peerproto.ReplicaMessage](sent)) == 0 {
			count++
		}
		return []*packet{sent}
	}
	s.runFor(time.Second)
	leader.rewrite = nil
	return count
}

func (s *scenario) waitForSleep() {
	s.runFor(sleepDelay)
	count := s.countReplicaPackets()
	s.require(count <= cluster.OperatorCount-1, "the leader of an idle shard sent %d packets of Raft in a second, expected one for each follower", count)
}

func (s *scenario) measurePayment() time.Duration {
	start, p, duration := s.now, s.newValidPayment(), time.Duration(0)
	s.putPayment(p, func() { duration = s.now - start })
	s.waitForCalls(sleepDelay)
	s.require(p.answer.Status == api.StatusSigned, "the payment is %s", p.answer.Status)
	return duration
}

func TestIdleShardSleepsAndWakes(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(100 * paymentAmount)
		term, awake := s.nodes[0].getStatus(0).Term, time.Duration(0)
		for range 10 {
			awake = max(awake, s.measurePayment())
		}
		for range 5 {
			s.waitForSleep()
			s.runFor(s.drawDuration(time.Second))
			duration := s.measurePayment()
			s.require(duration <= awake*5/4, "a payment to a sleeping shard took %v, and one to an active shard at most %v", duration, awake)
			s.require(s.countReplicaPackets() > 50, "the shard sleeps right after a payment")
		}
		s.runFor(time.Minute)
		s.require(s.nodes[0].getStatus(0).Term == term, "the leader of an idle shard has changed")

		s.nodes[4].kill()
		s.waitForSleep()
		s.nodes[4].start()
		s.waitUntil(time.Second, "the restarted replica has caught up", s.nodes[4].isTrusted)
	})
}

// A follower's work can need its leader's entries, so it keeps the leader awake.
func TestFollowerWithWorkKeepsItsShardAwake(t *testing.T) {
	runScript(t, func(s *scenario) {
		for end := s.now + 2*sleepDelay; s.now < end; s.runFor(time.Second) {
			s.canReadReplica(s.nodes[3])
		}
		s.require(s.countReplicaPackets() > 50, "the leader sleeps")
	})
}

// measureFailover returns the time from a silent failure of the leader until another node leads.
func (s *scenario) measureFailover(fail func(leader *node)) time.Duration {
	s.runFor(s.drawDuration(time.Second))
	leader, start := s.findLeader(0), s.now
	fail(leader)
	s.waitUntil(sleepDelay, "another node leads", func() bool {
		return slices.ContainsFunc(s.nodes, func(n *node) bool { return n != leader && n.getStatus(0).IsLeader })
	})
	return s.now - start
}

func TestSleepingShardFailsOverAsFastAsAnActiveOne(t *testing.T) {
	runScript(t, func(s *scenario) {
		const roundCount = 10
		var active, sleeping time.Duration
		for range roundCount {
			for _, total := range []*time.Duration{&active, &sleeping} {
				s.runFor(sleepDelay) // This also ends the time in which the previous leader lets others campaign first.
				if s.waitForSleep(); total == &active {
					s.canReadReplica(s.findLeader(0))
				}
				*total += s.measureFailover(func(leader *node) { s.impairLinks(leader, impairment{isCut: true}) })
				s.network.heal()
			}
		}
		s.require(sleeping <= active+roundCount*20*time.Millisecond, "the mean failover takes %v while the shard sleeps, and %v while it is active", sleeping/roundCount, active/roundCount)
	})
}

func TestIsolatedSleepingLeaderStepsDown(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.waitForSleep()
		s.impairLinks(s.nodes[0], impairment{isCut: true})
		s.waitUntil(600*time.Millisecond, "the isolated leader has stepped down", func() bool { return !s.nodes[0].getStatus(0).IsLeader })
	})
}

// The node's heartbeats must not keep a leader whose replica has woken and then stays silent.
func TestWokenLeaderNeedsItsOwnHeartbeats(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.waitForSleep()
		duration := s.measureFailover(func(leader *node) {
			leader.passDelay = time.Minute
			leader.process.set.GetShards()[0].ReadReplica(func(*ledger.Ledger, error) {})
		})
		s.require(duration <= 600*time.Millisecond, "the failover took %v", duration)
	})
}
