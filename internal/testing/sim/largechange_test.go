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

func TestLargeEditOnSlowLinksKeepsItsLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.limitBandwidth(s.nodes[0], 4*time.Microsecond)
		s.wallet = s.addWallet(1_000_000 * api.Dollar)
		s.requireSigning(2*time.Second, 2*time.Second)
		s.startLargeEdit()
		termCount := s.requireSigning(time.Second, 3*time.Second)
		s.require(termCount == 0 && !s.wallet.isEditing, "%d terms began and isEditing is %t, expected 0 and false", termCount, s.wallet.isEditing)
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
		s.requireSigning(4*time.Second, 5*time.Second)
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
		s.limitBandwidth(s.nodes[0], 5*time.Microsecond)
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
