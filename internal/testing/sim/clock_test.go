package sim

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func setClockOffsets(nodes []*node, offset time.Duration) {
	for _, n := range nodes {
		n.clockOffset = offset
	}
}

// getLogTimeError returns how far log time is ahead of the true time.
func (s *scenario) getLogTimeError() time.Duration {
	return time.Duration(s.monitor.references[0].ledger.GetHead().Time-s.getUnixMilli()) * time.Millisecond
}

// restartAfterOutage stops all nodes for ten minutes, and then starts nodes.
func (s *scenario) restartAfterOutage(nodes []*node) {
	for _, n := range s.nodes {
		n.kill()
	}
	s.runFor(10 * time.Minute)
	for _, n := range nodes {
		n.start()
	}
	s.runFor(3 * time.Second)
}

// reserveUntilApproval leaves a reservation whose deadline a step of two days passes.
func (s *scenario) reserveUntilApproval() {
	s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Approvals = []api.ApprovalTier{{Above: 1, Required: 1}} })
	s.waitForCalls(history.MaxWait)
	s.pay(s.newValidPayment(), api.StatusPendingApproval)
}

func TestSlowClockAmongThreeLeavesLogTime(t *testing.T) {
	runScript(t, func(s *scenario) {
		slow := s.nodes[0]
		slow.clockOffset = -4 * time.Minute
		s.nodes[3].kill()
		s.nodes[4].kill()
		for range 2 {
			s.runFor(time.Minute)
			s.forceLeader(s.nodes[1:3], func() bool { return slow.getStatus(0).IsLeader })
			s.pay(s.newValidPayment(), api.StatusSigned)
			s.require(s.getLogTimeError().Abs() < time.Second, "log time is off by %v", s.getLogTimeError())
			slow.kill()
			slow.start()
		}
	})
}

// The nodes see the same differences between their clocks in both cases.
func TestThreeOperatorsThatStartTogetherFollowTheSlowestClock(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][cluster.Threshold]time.Duration{
		"one slow clock": {0, 0, -4 * time.Minute}, "two fast clocks": {4 * time.Minute, 4 * time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				for i, offset := range offsets {
					s.nodes[i].clockOffset = offset
				}
				s.restartAfterOutage(s.nodes[:cluster.Threshold])
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.require((s.getLogTimeError()-offsets[2]).Abs() < time.Second, "log time is off by %v, expected %v", s.getLogTimeError(), offsets[2])
			})
		})
	}
}

func TestCorrectedClockExpiresNoPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[2].clockOffset = -4 * time.Minute
		s.restartAfterOutage(s.nodes[:cluster.Threshold])
		p, release := s.newValidPayment(), holdMessages[*peerproto.SignReply](s)
		s.putPayment(p, nil)
		s.waitUntil(history.MaxWait, "a signer has replied", func() bool { return s.coverage["held message"] > 0 })
		s.nodes[2].clockOffset = 0
		s.schedule(300*time.Millisecond, release)
		s.waitForCalls(history.MaxWait)
		s.require(p.answer.Status == api.StatusSigned, "the status is %s with reason %+v, expected signed", p.answer.Status, p.answer.Reason)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(s.getLogTimeError().Abs() < time.Second, "log time is off by %v", s.getLogTimeError())
	})
}

func TestBriefStepOfTheClocksLeavesLogTime(t *testing.T) {
	t.Parallel()
	for _, count := range []int{cluster.Threshold, cluster.OperatorCount} {
		t.Run(fmt.Sprint(count, " clocks"), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.reserveUntilApproval()
				setClockOffsets(s.nodes[:count], 48*time.Hour)
				s.runFor(2 * time.Second)
				s.nodes[0].kill()
				s.nodes[0].start()
				s.runFor(5 * time.Second)
				setClockOffsets(s.nodes, 0)
				s.require(s.getLogTimeError() < time.Second, "log time is ahead by %v", s.getLogTimeError())
				s.runFor(time.Second)
				s.pay(s.newValidPayment(), api.StatusPendingApproval)
			})
		})
	}
}

func TestCorrectionOfTwoOfThreeWrongClocksCausesNoPause(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(offset, " isRestarted=", isRestarted), func(t *testing.T) {
				runScript(t, func(s *scenario) {
					setClockOffsets(s.nodes[:cluster.Threshold], offset)
					s.restartAfterOutage(s.nodes)
					for _, n := range s.nodes[:2] {
						if n.clockOffset = 0; isRestarted {
							n.kill()
							n.start()
						}
						s.runFor(2 * time.Second)
					}
					for _, n := range s.nodes {
						now, hasQuorum := n.process.set.Peers.GetClusterTime()
						clockError := time.Duration(now-s.getUnixMilli()) * time.Millisecond
						s.require(hasQuorum && clockError.Abs() < time.Second, "node %v is off by %v with hasQuorum = %t", n.id, clockError, hasQuorum)
					}
					s.pay(s.newValidPayment(), api.StatusSigned)
				})
			})
		}
	}
}

func TestSmallStepOfThreeClocksMovesLogTimeOnlyIfItLasts(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		const step = 4 * time.Minute
		for _, offset := range []time.Duration{step, 0} {
			setClockOffsets(s.nodes[:cluster.Threshold], offset)
			s.runFor(time.Second)
			s.pay(s.newValidPayment(), api.StatusSigned)
			s.require(s.getLogTimeError().Abs() < time.Second, "log time is off by %v", s.getLogTimeError())
		}
		setClockOffsets(s.nodes[:cluster.Threshold], step)
		s.runFor(peers.ClockStepTimeout + time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require((s.getLogTimeError()-step).Abs() < time.Second, "log time is off by %v, expected %v", s.getLogTimeError(), step)
	})
}

func TestSmallStepOfAllClocksLeavesLogTime(t *testing.T) {
	runScript(t, func(s *scenario) {
		setClockOffsets(s.nodes, 4*time.Minute)
		s.runFor(time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(s.getLogTimeError() <= time.Second, "log time is ahead by %v", s.getLogTimeError())
	})
}

func TestClientConfirmsSmallCorrectionOfThreeClocks(t *testing.T) {
	runScript(t, func(s *scenario) { s.checkSmallCorrection(s.nodes[:cluster.Threshold]) })
}

func TestClientConfirmsSmallCorrectionOfAllClocks(t *testing.T) {
	runScript(t, func(s *scenario) { s.checkSmallCorrection(s.nodes) })
}

// checkSmallCorrection starts all nodes with slow clocks, and then corrects those of corrected.
func (s *scenario) checkSmallCorrection(corrected []*node) {
	setClockOffsets(s.nodes, -4*time.Minute)
	s.restartAfterOutage(s.nodes)
	setClockOffsets(corrected, 0)
	s.runFor(time.Second)
	s.pay(s.newValidPayment(), api.StatusSigned)
	s.require(s.getLogTimeError().Abs() < time.Second, "log time is off by %v", s.getLogTimeError())
}

func TestOnlyAKeyWithARoleConfirmsAClockStep(t *testing.T) {
	runScript(t, func(s *scenario) {
		const step = 48 * time.Hour
		submitWithNewTime := func(caller actor) {
			p := s.newValidPayment()
			s.submitTo(s.findLeader(0), s.signRequestAt(s.getUnixMilli()+step.Milliseconds(), caller, "PUT", p.getPath(), &p.body))
		}
		s.reserveUntilApproval()
		setClockOffsets(s.nodes, step)
		s.runFor(2 * time.Second)
		private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		submitWithNewTime(actor{key: api.Key(private[ed25519.SeedSize:]), private: private})
		s.require(s.getLogTimeError() < time.Second, "a key without a role moved log time by %v", s.getLogTimeError())
		submitWithNewTime(s.credentials.agent)
		s.require(s.getLogTimeError() > step-time.Minute, "the agent moved log time by %v, expected %v", s.getLogTimeError(), step)
	})
}

// runWithClocksAhead runs all nodes for duration with clocks that are two days ahead from their start, and then restarts them with correct ones.
func (s *scenario) runWithClocksAhead(duration time.Duration) {
	s.reserveUntilApproval()
	setClockOffsets(s.nodes, 48*time.Hour)
	s.restartAfterOutage(s.nodes)
	s.runFor(duration)
	setClockOffsets(s.nodes, 0)
	s.restartAfterOutage(s.nodes)
}

// advanceLogTime is runWithClocksAhead with a client whose clock is ahead too.
func (s *scenario) advanceLogTime() {
	s.schedule(11*time.Minute, func() {
		p := s.newValidPayment()
		request := s.signRequestAt(s.getUnixMilli()+(48*time.Hour).Milliseconds(), s.credentials.agent, "PUT", p.getPath(), &p.body)
		submitCommand(s.findLeader(0).process.set, 0, request, func(ledger.Outcome, error) {})
	})
	s.runWithClocksAhead(2 * time.Minute)
}

func TestLogTimeThatIsAheadIsReported(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.advanceLogTime()
		const expected = "ahead of the cluster's time"
		problem := s.submitTo(s.findLeader(0), s.signPayment(s.newValidPayment())).Problem
		s.require(problem != nil && problem.Code == api.ProblemUnavailable && strings.Contains(problem.Detail, expected), "the problem is %+v", problem)
		for _, n := range s.nodes {
			err := n.process.set.CheckReady()
			s.require(err != nil && strings.Contains(err.Error(), expected), "CheckReady of node %v returned %v", n.id, err)
		}
	})
}

func TestShardServesAfterAStartWithClocksAhead(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.runWithClocksAhead(time.Minute)
		s.pay(s.newValidPayment(), api.StatusPendingApproval)
	})
}

func TestClientEndsTheWaitForExpiriesAfterAStart(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, call := range map[string]func(*scenario, *payment){
		"retry": func(s *scenario, p *payment) { s.submitTo(s.findLeader(0), s.signPayment(p)) },
		"read":  func(s *scenario, p *payment) { _ = s.checkSignatureIsStored(p) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.reserveUntilApproval()
				p := s.newValidPayment()
				s.pay(p, api.StatusPendingApproval)
				s.killAll()
				s.runFor(48 * time.Hour)
				s.startInOrder(s.nodes...)
				s.require(s.getLogTimeError() < -time.Hour, "log time has moved without a client")
				call(s, p)
				s.runFor(time.Second)
				s.require(s.getLogTimeError().Abs() < time.Minute, "log time is off by %v", s.getLogTimeError())
			})
		})
	}
}

func TestShardServesAfterClocksThatStayedAhead(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.runWithClocksAhead(peers.ClockStepTimeout)
		s.pay(s.newValidPayment(), api.StatusPendingApproval)
	})
}

func TestShardServesAfterALastingStepOfTheClocksAndARebuild(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		setClockOffsets(s.nodes, 48*time.Hour)
		s.runFor(peers.ClockStepTimeout + time.Second)
		s.rebuildFromCheckpoint(s.nodes[4])
		setClockOffsets(s.nodes, 0)
		s.restartAfterOutage(s.nodes)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

func TestReservationExpiresAfterARestartWithoutAClient(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.SignReply]
		}
		submitCommand(s.findLeader(0).process.set, 0, s.signPayment(s.newValidPayment()), func(ledger.Outcome, error) {})
		s.runFor(time.Second)
		s.restartAfterOutage(s.nodes)
		committed := s.monitor.references[0].ledger
		s.require(len(committed.ListOpenPayments()) == 1, "expected one reservation")
		s.waitUntil(time.Minute, "the reservation has expired", func() bool { return len(committed.ListOpenPayments()) == 0 })
	})
}

func TestIdleClusterStartsAnEpoch(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.restartAfterOutage(s.nodes)
		s.startEpoch("rrrrr")
		s.waitForRetirement()
	})
}

func TestShardServesAfterAClientsClockWasAheadToo(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.advanceLogTime()
		var violation error
		if problem := s.submitTo(s.findLeader(0), s.signPayment(s.newValidPayment())).Problem; problem != nil {
			violation = problem
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestSlowClockDrawsNoRepeatedEntries(t *testing.T) {
	runScript(t, func(s *scenario) {
		slow, sentBytes := s.nodes[4], 0
		s.nodes[0].rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, message *peerproto.ReplicaMessage) {
			if to == slow.id {
				sentBytes += len(message.Data)
			}
		})
		measureIdleTraffic := func() int {
			s.runFor(time.Second)
			sentBytes = 0
			s.runFor(time.Second)
			return sentBytes
		}
		expected := measureIdleTraffic()
		slow.clockOffset = -time.Hour
		s.pay(s.newValidPayment(), api.StatusSigned)
		actual := measureIdleTraffic()
		s.require(actual < 2*expected, "the leader sends %d bytes a second, expected about %d", actual, expected)
		slow.clockOffset = 0
		s.waitUntil(time.Second, "all replicas have converged", s.hasConverged)
	})
}
