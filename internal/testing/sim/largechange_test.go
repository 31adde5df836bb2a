package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// limitBandwidth makes each of sender's connections take timePerByte for each byte.
func (w *world) limitBandwidth(sender *node, timePerByte time.Duration) {
	sender.rewrite = func(sent *packet) []*packet {
		for to, l := range sender.process.links {
			lastArrival := &l.lastArrival[0]
			if sent.isBulk {
				lastArrival = &l.lastArrival[1]
			}
			if to.id == sent.to {
				*lastArrival = max(*lastArrival, w.now) + time.Duration(len(sent.data))*timePerByte
			}
		}
		return []*packet{sent}
	}
}

// startLargeEdit sends an edit of about 470 KB.
func (s *scenario) startLargeEdit() {
	s.editWallet(s.wallet, func(policy *api.WalletPolicy) {
		for len(policy.Payees) < api.MaxPayees {
			policy.Payees = append(policy.Payees, s.drawAddress(api.ChainSolana))
		}
	})
}

// A long transfer costs two terms: the first leader times out, and the second is stale once it has committed the edit.
func TestLargeEditCompletesIfAllLinksAreSlow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount            int
		timePerByte, maxWait time.Duration
		maxTermCount         uint64
	}{
		"short transfer":             {5, time.Microsecond, time.Second, 0},
		"long transfer":              {5, 4 * time.Microsecond, 3500 * time.Millisecond, 2},
		"long transfer, three nodes": {3, 4 * time.Microsecond, 3 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1_000_000 * api.Dollar)
				for _, n := range s.nodes[test.nodeCount:] {
					n.kill()
				}
				for _, n := range s.nodes[:test.nodeCount] {
					s.limitBandwidth(n, test.timePerByte)
				}
				s.requireSigning(2*time.Second, 2*time.Second)
				s.startLargeEdit()
				start := s.getTime()
				termCount := s.requireSigning(time.Second, test.maxWait)
				s.require(termCount <= test.maxTermCount && !s.wallet.isEditing,
					"%d terms began and isEditing is %t, expected at most %d and false", termCount, s.wallet.isEditing, test.maxTermCount)
				if test.maxTermCount > 0 { // During the transfer, maxWait replaces P5's limit: see TestPaymentDoesNotWaitForALargeEdit.
					s.history.RecordOutage(start, s.getTime())
				}
				s.finish()
			})
		})
	}
}

func TestLargeEditOnOneSlowUplinkDelaysNoPaymentBeyondTwoSeconds(t *testing.T) {
	runScript(t, func(s *scenario) {
		// The second leader must not count its edit as a retry of the first, which has completed.
		for range 2 {
			leader := s.findLeader(0)
			s.wallet = s.addWallet(1_000_000 * api.Dollar)
			s.limitBandwidth(leader, 10*time.Microsecond)
			s.requireSigning(2*time.Second, 2*time.Second)
			s.require(s.findLeader(0) == leader, "the leader changed before the edit")
			s.startLargeEdit()
			s.requireSigning(5*time.Second, 2*time.Second)
			s.require(!s.wallet.isEditing, "the edit did not complete")
			leader.rewrite = nil
		}
		s.finish()
	})
}

func TestLeaderWithStalledBulkConnectionsIsReplaced(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].rewrite = func(sent *packet) []*packet {
			if sent.isBulk {
				return nil
			}
			return []*packet{sent}
		}
		s.wallet = s.addWallet(1_000_000 * api.Dollar)
		s.requireSigning(2*time.Second, 2*time.Second)
		s.startLargeEdit()
		s.requireSigning(4*time.Second, 2*time.Second)
		s.require(s.findLeader(0) != s.nodes[0] && !s.wallet.isEditing, "the edit did not complete under another leader")
	})
}

func TestDealingsOfALargeCreationUseTheBulkConnection(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].rewrite = func(sent *packet) []*packet {
			s.require(sent.isBulk || len(sent.data) < replica.MinBulkProposalBytes, "a message of %d bytes used the consensus connection", len(sent.data))
			return []*packet{sent}
		}
		s.createWallets(s.wallet.business, api.ChainSolana, 64, *s.wallet.policy)
		s.waitForCalls(setupTimeout)
		s.finish()
	})
}

// The log is ordered, so a shard commits nothing until a large entry has reached a quorum.
func TestPaymentDoesNotWaitForALargeEdit(t *testing.T) {
	runScript(t, func(s *scenario) {
		other := s.addWallet(dailyCap)
		for _, n := range s.nodes {
			s.limitBandwidth(n, 5*time.Microsecond)
		}
		s.startLargeEdit()
		s.runFor(50 * time.Millisecond)
		s.wallet = other
		violation := errors.New("a payment of another wallet has no answer after 2 s")
		s.putPayment(s.newValidPayment(), func() { violation = nil })
		s.runFor(2 * time.Second)
		knownbug.ExpectFailure(t, violation)
	})
}

// The uplink queues maxQueueDuration of data. While a bulk connection exceeds that, the consensus connection loses
// packets, and stalls for three of TCP's doubling timeouts.
func TestLargeEditOnALossyUplinkKeepsItsLeader(t *testing.T) {
	const maxQueueDuration = 500 * time.Millisecond
	runScript(t, func(s *scenario) {
		// With three voters, the first attempt gets the full transfer time.
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(time.Second)
		leader := s.nodes[0]
		s.limitBandwidth(leader, 4*time.Microsecond)
		firstTerm := s.nodes[1].getStatus(0).Term
		s.startLargeEdit()
		for end := s.now + 3*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
			for _, l := range leader.process.links {
				if l.lastArrival[1] > s.now+maxQueueDuration && l.lastArrival[0] < s.now+10*time.Millisecond {
					l.lastArrival[0] = s.now + 7*retransmissionTimeout
				}
			}
		}
		var violation error
		if s.nodes[1].getStatus(0).Term != firstTerm {
			violation = errors.New("a term began during the transfer")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// Bandwidth is unlimited, but the first large message on each connection is slow. That stands for TCP's slow
// start, the suspected cause of the 503 for a cluster's first edit of 8 MiB.
func TestFirstLargeEditKeepsItsLeader(t *testing.T) {
	t.Parallel()
	checkFirstAttempt := func(firstTransferDuration time.Duration) (violation error) {
		runScenario(t, 1, func(w *world) {
			s := newScenario(w)
			leader, hasSent := s.nodes[0], map[*node]bool{}
			leader.rewrite = func(sent *packet) []*packet {
				for to, l := range leader.process.links {
					if to.id == sent.to && sent.isBulk && len(sent.data) >= replica.MinBulkProposalBytes && !hasSent[to] {
						hasSent[to], l.lastArrival[1] = true, s.now+firstTransferDuration
					}
				}
				return []*packet{sent}
			}
			s.wallet = s.addWallet(1_000_000 * api.Dollar)
			s.requireSigning(2*time.Second, 2*time.Second)
			s.startLargeEdit()
			if s.requireSigning(3*time.Second, 3*time.Second) > 0 {
				violation = errors.New("the leader was replaced during the edit")
			}
			s.require(!s.wallet.isEditing, "the edit did not complete")
		})
		return violation
	}
	if err := checkFirstAttempt(500 * time.Millisecond); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, checkFirstAttempt(1500*time.Millisecond))
}
