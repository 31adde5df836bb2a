package sim

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// measureLongestWait sends 20 payments a second for duration, and returns the longest time to an answer.
func (s *scenario) measureLongestWait(duration time.Duration) (longest time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(50 * time.Millisecond) {
		start := s.now
		s.putPayment(s.newValidPayment(), func() { longest = max(longest, s.now-start) })
	}
	s.waitForCalls(2 * history.MaxWait)
	return longest
}

// requireIdle requires that nodes neither lead nor sign for duration, and returns the longest wait.
func (s *scenario) requireIdle(nodes []*node, duration time.Duration) time.Duration {
	for _, n := range nodes {
		n.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.SignReply) { s.fail("node %v signs", n.id) })
		defer func() { n.rewrite = nil }()
	}
	longest := s.measureLongestWait(duration)
	s.require(!slices.Contains(nodes, s.findLeader(0)), "node %v leads", s.findLeader(0).id)
	return longest
}

func (s *scenario) impairLinks(n *node, value impairment) {
	s.network.impair([]*node{n}, s.nodes, value)
}

// delaySignReplies makes n's signer slow, but not its replica.
func (n *node) delaySignReplies(delay time.Duration) {
	n.rewrite = func(sent *packet) []*packet {
		kept, sender := dropMessages[*peerproto.SignReply](sent), n.process
		if len(kept) == 0 {
			sender.schedule(delay, func() { n.world.network.send(sender, sent) })
		}
		return kept
	}
}

func TestPausedSignerIsHedgedAndThenSkipped(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		healthy, hedges := s.measureLongestWait(2*time.Second), &s.nodes[0].process.set.Coordinators.Counters.Hedges
		s.require(hedges.Load() == 0, "%d rounds of healthy signers were hedged", hedges.Load())
		// A direct round takes three one-way delays, and six more after its timeout. Both factors give a limit of 82 ms.
		limit := map[bool]time.Duration{true: 200, false: 285}[s.disablesDirectRounds] * healthy / 100
		for _, n := range s.nodes[1:] {
			n.process.pause(300 * time.Millisecond)
			longest := s.measureLongestWait(time.Second)
			s.require(longest <= limit, "the longest wait is %v, and %v without a pause", longest, healthy)
		}
		s.require(hedges.Load() > 0 && hedges.Load() <= 8, "%d rounds were hedged, expected at most two for each of four pauses", hedges.Load())
	})
}

func TestDegradedOperatorsNeitherLeadNorSign(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const healthyWait = 70 * time.Millisecond
	for name, test := range map[string]struct {
		degrade       func(*scenario)
		degradedCount int
		maxWait       time.Duration
	}{
		"slow disk":    {func(s *scenario) { s.nodes[0].storage.syncDelay = 80 * time.Millisecond }, 1, healthyWait},
		"lossy link":   {func(s *scenario) { s.impairLinks(s.nodes[0], impairment{retransmissionPercent: 15}) }, 1, healthyWait},
		"delayed link": {func(s *scenario) { s.impairLinks(s.nodes[0], impairment{delay: 100 * time.Millisecond}) }, 1, healthyWait},
		"two slow disks": {func(s *scenario) {
			s.nodes[0].storage.syncDelay, s.nodes[1].storage.syncDelay = 450*time.Millisecond, 450*time.Millisecond
		}, 2, healthyWait + 40*time.Millisecond},
		// The fork check waits for the heads of both, for up to fork.Timeout.
		"loss beside delay": {func(s *scenario) {
			s.impairLinks(s.nodes[0], impairment{retransmissionPercent: 15})
			s.impairLinks(s.nodes[1], impairment{delay: 400 * time.Millisecond})
		}, 2, healthyWait + 450*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.measureLongestWait(time.Second / 2)
				test.degrade(s)
				transition := s.measureLongestWait(2 * time.Second)
				settled := s.requireIdle(s.nodes[:test.degradedCount], 2*time.Second)
				t.Logf("the longest wait is %v at first, and then %v", transition, settled)
				s.require(transition < history.MaxWait && settled <= test.maxWait, "expected at most %v and %v", history.MaxWait, test.maxWait)
			})
		})
	}
}

func TestPowerLossAndReturnOfALeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		healthy := s.measureLongestWait(time.Second)
		s.nodes[0].cutPower()
		loss := s.measureLongestWait(2 * time.Second)
		s.nodes[0].start()
		retryCount := s.coverage["call that found no leader"]
		afterReturn := s.requireIdle(s.nodes[:1], 4*time.Second)
		// A call that asks the starting node for the leader is routed again after retryDelay.
		limit := healthy * 9 / 8
		if s.coverage["call that found no leader"] == retryCount+1 {
			limit += retryDelay
		}
		s.require(loss <= 750*time.Millisecond && afterReturn <= limit,
			"the longest wait is %v before the loss, %v after it and %v after the return", healthy, loss, afterReturn)
		s.finish()
	})
}

func TestSlowLeaderOfTheOnlyShardIsReplacedAcrossRegions(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.setLatency(40 * time.Millisecond)
		s.runFor(5 * time.Second) // The minimum round trips rise slowly.
		leader := s.findLeader(0)
		s.impairLinks(leader, impairment{delay: 140 * time.Millisecond})
		s.measureLongestWait(history.MaxWait)
		s.require(s.findLeader(0) != leader, "node %v still leads with nearly three times the others' round trip", leader.id)
		s.finish()
	})
}

func TestSlowPaymentsAreLoggedOnceASecondWithTheirStages(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	_, err := simulate(1, &log, func(w *world) {
		s := newScenario(w)
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.measureLongestWait(2 * time.Second)
		s.require(!strings.Contains(log.String(), "slow payments"), "a fast payment was logged")
		for _, n := range s.nodes[1:] {
			n.delaySignReplies(400 * time.Millisecond)
		}
		s.measureLongestWait(time.Second)
		s.runFor(2 * time.Second)
	})
	lines := regexp.MustCompile(`slow payments.*`).FindAllString(log.String(), -1)
	if err != nil || len(lines) < 2 || len(lines) > 3 {
		t.Fatalf("the run gave error %v and the lines %q, expected two or three", err, lines)
	}
	expected := regexp.MustCompile(`request_id=p\d+ signers="\[\d \d \d\]".* reserve=\d\dms sign=(\d{3}m|\d\.\d+)s seal=\d\dms unmask=\d+ms`)
	if !expected.MatchString(lines[0]) {
		t.Errorf("the line %q does not match %s", lines[0], expected)
	}
}

func TestSlowDiskLeadsNothingDuringARollingRestart(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(2), func(w *world) {
		s := newScenarioWithShards(w, 0, 8)
		s.wallet = s.addWallet(1000 * paymentAmount)
		slow := s.nodes[0]
		slow.storage.syncDelay = 300 * time.Millisecond
		s.measureLongestWait(2 * time.Second)
		for i, n := range s.nodes[1:3] {
			offset := time.Duration(i) * 3 * time.Second
			s.schedule(offset, func() { n.process.set.BeginShutdown() })
			s.schedule(offset+300*time.Millisecond, n.kill)
			s.schedule(offset+1500*time.Millisecond, n.start)
		}
		slow.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, status *peerproto.NodeStatus) {
			s.require(!slices.ContainsFunc(status.Shards, func(shard peerproto.ShardStatus) bool { return shard.Leader == slow.id }), "the slow node leads")
		})
		longest := s.measureLongestWait(7 * time.Second)
		s.require(longest <= 500*time.Millisecond, "the longest wait is %v", longest)
	})
}

// The links stand for the sockets of processes that cannot keep up with their input.
func TestTwoSlowNodesCostNoMoreThanTwoDeadOnes(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.network.impair(s.nodes, s.nodes[3:], impairment{delay: 600 * time.Millisecond})
		transition := s.measureLongestWait(time.Second)
		withSlow := s.measureLongestWait(2 * time.Second)
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(time.Second)
		withDead := s.measureLongestWait(2 * time.Second)
		s.require(transition <= 1500*time.Millisecond && withSlow <= withDead+shard.TickInterval,
			"the longest wait is %v at first, then %v, and %v with two dead nodes", transition, withSlow, withDead)
	})
}

func TestStarvedNodeIsNotReadyAndRefusesCalls(t *testing.T) {
	runScript(t, func(s *scenario) {
		starved := s.nodes[0].process
		for range 10 {
			starved.pause(90 * time.Millisecond)
			s.runFor(100 * time.Millisecond)
		}
		s.require(starved.set.IsRefusingCalls() && !starved.set.IsReady() && s.findLeader(0) != starved.node, "the starved node serves")
		s.requireReadyFor(300*time.Millisecond, s.nodes[1:])
		s.require(!starved.set.IsRefusingCalls() && starved.set.IsReady(), "the node does not serve although it has its CPU again")
	})
}

func TestCandidateWhoseDiskSlowsDownIsNotElected(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenario(w)
		s.setLatency(35 * time.Millisecond)
		s.runFor(time.Second)
		slow := s.nodes[1] // It is the first to campaign.
		slow.storage.syncDelay = 400*time.Millisecond + s.drawDuration(200*time.Millisecond)
		s.nodes[0].kill()
		s.waitUntil(history.MaxWait, "there is a leader", func() bool {
			s.require(slow.getStatus(0).Leader != slow.id, "the slow node was elected")
			return s.findLeader(0) != nil
		})
	})
}

func TestSurvivorsOfAnOutageAreNotBehind(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenario(w)
		s.wallet, s.syncLatency = s.addWallet(1000*paymentAmount), 40*time.Millisecond
		s.measureLongestWait(time.Second)
		for _, n := range s.nodes[:2] {
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, status *peerproto.NodeStatus) {
				s.require(status.Health != peerproto.HealthBehind, "node %v is behind", n.id)
			})
		}
		s.nodes[2].process.pause(2*time.Second + s.drawDuration(stepDuration))
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.measureLongestWait(3 * time.Second)
	})
}
