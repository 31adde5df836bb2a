package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// setLatency sets the one-way delay between all nodes, and lets them measure it.
func (s *scenario) setLatency(delay time.Duration) {
	s.latency = delay
	s.runFor(20 * time.Second)
}

// measureSigning returns the virtual time from the append of a new payment to its signature.
func (s *scenario) measureSigning() time.Duration {
	leader := s.findLeader(0)
	signatures := &leader.process.set.Coordinators.Counters.Signatures
	signatureCount, lastIndex := signatures.Load(), leader.getStatus(0).LastIndex
	p := s.newValidPayment()
	s.putPayment(p, nil)
	s.waitUntil(time.Second, "the leader appends the request", func() bool { return leader.getStatus(0).LastIndex > lastIndex })
	start := s.now
	s.waitUntil(time.Second, "the leader has a signature", func() bool { return signatures.Load() > signatureCount })
	elapsed := s.now - start
	s.runFor(time.Second) // for the answer, and for the record's own entry
	s.require(p.answer.Status == api.StatusSigned, "payment has status %s, expected signed", p.answer.Status)
	return elapsed
}

func TestDistantOperatorsSignInFiveOneWayDelays(t *testing.T) {
	requireOrdinaryRounds(t)
	runScript(t, func(s *scenario) {
		s.setLatency(35 * time.Millisecond)
		counters := &s.findLeader(0).process.set.Coordinators.Counters
		for range capPaymentCount {
			// The network adds up to an eighth to each delay.
			delayCount := s.measureSigning() / s.latency
			s.require(delayCount == 5, "signing took %d one-way delays, expected 5", delayCount)
		}
		s.require(counters.Rounds.Load() == capPaymentCount, "leader ran %d rounds, expected %d", counters.Rounds.Load(), capPaymentCount)
		s.finish()
	})
}

func TestEarlyRoundOfARefusedPaymentYieldsNoShare(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setLatency(35 * time.Millisecond)
		for range capPaymentCount {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		replyCount := 0
		for _, n := range s.nodes {
			n.rewrite = rewriteMemberReplies(func(reply *peerproto.MemberReply) {
				replyCount++
				s.require(reply.Verdict == peerproto.VerdictAbstain, "node %v answered with verdict %d, expected an abstention", n.id, reply.Verdict)
			})
		}
		s.pay(s.newValidPayment(), api.StatusRefused)
		s.runFor(time.Second)
		// The signers of a direct round reply to all other voters.
		expected := map[bool]int{true: cluster.Threshold - 1, false: cluster.Threshold * (cluster.OperatorCount - 1)}[s.disablesDirectRounds]
		s.require(replyCount == expected, "the signers sent %d replies, expected %d", replyCount, expected)
		s.finish()
	})
}

// measureRefusal returns the virtual time from the append of a payment that the policy refuses to its receipt.
func (s *scenario) measureRefusal() time.Duration {
	leader, isAnswered := s.findLeader(0), false
	lastIndex, request := leader.getStatus(0).LastIndex, s.signPayment(s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: paymentAmount + 1}))
	s.submitWithReceipt(leader.process.set, request, func(outcome ledger.Outcome, _ error) { isAnswered = outcome.Payment != nil })
	s.waitUntil(time.Second, "the leader appends the request", func() bool { return leader.getStatus(0).LastIndex > lastIndex })
	start := s.now
	s.waitUntil(time.Second, "the refusal has its receipt", func() bool { return isAnswered })
	return s.now - start
}

func TestDistantOperatorsRefuseInThreeOneWayDelays(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setLatency(35 * time.Millisecond)
		delayCount := s.measureRefusal() / s.latency
		s.require(delayCount == 3, "the refusal took %d one-way delays, expected 3", delayCount)
	})
}

func TestRefusalWaitsForNoUnaskedReplyOfThreeOperators(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.setLatency(35 * time.Millisecond)
		delayCount := s.measureRefusal() / s.latency
		s.require(delayCount == 5, "the refusal took %d one-way delays, expected 5", delayCount)
	})
}
