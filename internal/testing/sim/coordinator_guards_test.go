package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// directAnswer is a node's answer to a request that no client retries elsewhere.
type directAnswer struct {
	ledger.Outcome
	err error
}

// submitTo gives request to n alone, and returns the answer that it has after a second, or the zero value.
func (s *scenario) submitTo(n *node, request *logformat.Request) (answer directAnswer) {
	submitCommand(n.process.set, 0, request, func(outcome ledger.Outcome, err error) { answer = directAnswer{outcome, err} })
	s.runFor(time.Second)
	return answer
}

// The leader's own signer relies on this verification, and does not repeat it.
func TestLeaderAppendsNoForgedRequest(t *testing.T) {
	runScript(t, func(s *scenario) {
		forged := s.signPayment(s.newValidPayment())
		forged.Signature[40] ^= 1
		answer := s.submitTo(s.nodes[0], forged)
		s.require(errors.Is(answer.err, intake.ErrBadSignature), "the answer is %+v, expected ErrBadSignature", answer)
		s.require(len(s.monitor.references[0].evaluations) == 0, "the forged payment was reserved")
	})
}

// A seal cannot be undone, so one from replies that do not fit together would fail a valid payment.
func TestUnusableReplyIsNotSealed(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*peerproto.SignReply){
		"other nonce point":   func(reply *peerproto.SignReply) { reply.Members[0].R[0]++; corruptScalar(&reply.Members[0].Masked) },
		"non-canonical share": func(reply *peerproto.SignReply) { reply.Members[0].Masked[len(reply.Members[0].Masked)-1] = 0xff },
		"additional member": func(reply *peerproto.SignReply) {
			reply.Members = append([]peerproto.MemberReply{{Verdict: peerproto.VerdictApprove}}, reply.Members...)
		},
		"abstention": func(reply *peerproto.SignReply) { reply.Members[0].Verdict = peerproto.VerdictAbstain },
	} {
		for sender := 1; sender < cluster.Threshold; sender++ {
			t.Run(name, func(t *testing.T) {
				runScript(t, func(s *scenario) {
					s.connectSides(s.nodes[:3])
					s.nodes[sender].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
						corrupt(reply)
						s.nodes[sender].rewrite = nil
					})
					s.pay(s.newValidPayment(), api.StatusSigned)
					s.require(s.nodes[sender].rewrite == nil, "no reply was corrupted")
				})
			})
		}
	}
}

func TestRoundTakesOnlyTheFirstReplyOfEachSigner(t *testing.T) {
	// With a delayed commit, the conflicting replies arrive before the request is applied, and otherwise after it.
	for _, delaysCommit := range []bool{true, false} {
		t.Run(fmt.Sprint("delaysCommit=", delaysCommit), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				leader := s.nodes[0].process
				deliverReply := func(delay time.Duration, sender *node, reply peerproto.SignReply) {
					leader.schedule(delay, func() { leader.set.HandleMessage(peers.Link{Peer: sender.id}, 0, &reply) })
				}
				s.connectSides(s.nodes[:3])
				if delaysCommit {
					s.network.impair(s.nodes[2:3], s.nodes[:1], impairment{delay: 20 * time.Millisecond})
				} else {
					deliverLater := rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
						deliverReply(20*time.Millisecond, s.nodes[2], *reply)
					})
					s.nodes[2].rewrite = func(sent *packet) []*packet {
						deliverLater(sent)
						return dropMessages[*peerproto.SignReply](sent)
					}
				}
				s.nodes[1].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
					conflicting := peerproto.SignReply{Round: reply.Round, Members: slices.Clone(reply.Members)}
					conflicting.Members[0].Digest[0]++
					for _, sender := range []*node{s.nodes[1], s.nodes[4]} {
						deliverReply(10*time.Millisecond, sender, conflicting)
					}
				})
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

func TestNothingIsAppliedBeforeThreeDisksHaveIt(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes[2:] {
			n.storage.stalledUntil = s.now + time.Minute
		}
		answer := s.submitTo(s.nodes[0], s.signPayment(s.newValidPayment()))
		s.require(answer.Payment == nil, "two disks decided payment %+v", answer.Payment)
	})
}

func TestDeposedLeaderDoesNotAnswerFromItsOldState(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Approvals = []api.ApprovalTier{{Above: 1, Required: 1}} })
		s.waitForCalls(history.MaxWait)
		deposed, p := s.nodes[0], s.newValidPayment()
		original := s.signPayment(p)
		s.pay(p, api.StatusPendingApproval)
		deposed.process.program = pausedTimers{deposed.process.program}
		s.connectSides(s.nodes[1:])
		s.submit(s.signRequest(s.credentials.agent, "DELETE", p.getPath(), nil), func(response) {})
		s.waitForCalls(history.MaxWait)
		s.require(deposed.getStatus(0).IsLeader, "the old leader has resigned")

		// The precheck answers a copy of the original request. A retry with a later timestamp needs a log entry.
		for _, retry := range []*logformat.Request{original, s.signPayment(p)} {
			shown := s.submitTo(deposed, retry).Payment
			s.require(shown == nil, "the old leader shows the canceled payment as %+v", shown)
		}
		for range 2 { // Without ticks, only the second read makes the shard look at the first again.
			deposed.process.set.GetShards()[0].Read("", func(_ *ledger.Ledger, err error) { s.require(err != nil, "the old leader served a read") })
			s.runFor(stepDuration)
		}
	})
}

// pausedTimers is a program that gets no ticks, and so notices no timeout.
type pausedTimers struct{ program }

func (pausedTimers) Tick() {}

func TestNothingIsAppendedWithoutThreeAgreeingClocks(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader := s.nodes[0]
		for i, n := range s.nodes {
			n.clockOffset = time.Duration(i) * time.Hour
		}
		s.waitUntil(time.Second, "the leader has no quorum of clocks", func() bool {
			_, hasQuorum := leader.process.set.Peers.GetClusterTime()
			return !hasQuorum
		})
		s.require(leader.getStatus(0).IsLeader, "the leader has resigned")
		answer := s.submitTo(leader, s.signPayment(s.newValidPayment()))
		s.require(answer.Problem == nil && len(s.monitor.references[0].evaluations) == 0, "the request was applied, with answer %+v", answer)
	})
}

func TestLeaderWithAWrongClockResigns(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].clockOffset = time.Hour
		s.runFor(time.Second)
		s.require(!s.nodes[0].getStatus(0).IsLeader, "the node still leads")
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

func TestFrequentEditsDoNotStarveAPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		p, policy := s.newValidPayment(), *s.wallet.policy
		s.putPayment(p, nil)
		// A round takes 20 ms, and the condition is checked every 5 ms.
		s.waitUntil(300*time.Millisecond, "the payment is signed", func() bool {
			policy.Version++
			edit := s.signRequest(s.credentials.admin, "PUT", s.wallet.getPath()+"/policy", &policy)
			submitCommand(s.nodes[0].process.set, 0, edit, func(ledger.Outcome, error) {})
			return p.answer != nil && p.answer.Status == api.StatusSigned
		})
	})
}

// The log records a signature some time after the client has it.
func TestReadAfterASignatureShowsIt(t *testing.T) {
	runScript(t, func(s *scenario) {
		p := s.newValidPayment()
		s.pay(p, api.StatusSigned)
		for _, n := range s.nodes {
			n.storage.stalledUntil = s.now + stepDuration
		}
		s.getPayment(p)
		s.waitForCalls(history.MaxWait)
		s.require(p.answer.Status == api.StatusSigned, "the read shows status %s, expected signed", p.answer.Status)
	})
}

// holdMessages keeps back all messages of type M, until the returned function is called.
func holdMessages[M peerproto.Message](s *scenario) (release func()) {
	var deliveries []func()
	for _, n := range s.nodes {
		n.rewrite = func(sent *packet) []*packet {
			_, message, _ := peerproto.DecodeMessage(sent.data)
			if _, isHeld := message.(M); !isHeld {
				return []*packet{sent}
			}
			s.coverage["held message"]++
			deliveries = append(deliveries, func() { s.network.send(n.process, sent) })
			return nil
		}
	}
	return func() {
		for _, n := range s.nodes {
			n.rewrite = nil
		}
		for _, deliver := range deliveries {
			deliver()
		}
	}
}

func TestCancellationOfASealedPaymentShowsItsSignature(t *testing.T) {
	runScript(t, func(s *scenario) {
		p, release := s.newValidPayment(), holdMessages[*peerproto.MaskShares](s)
		s.putPayment(p, nil)
		s.waitUntil(time.Second, "the payment is sealed", func() bool { return s.coverage["held message"] > 0 })
		s.schedule(stepDuration, release)
		shown := s.submitTo(s.nodes[0], s.signRequest(s.credentials.agent, "DELETE", p.getPath(), nil)).Payment
		s.require(shown != nil && shown.Status == api.StatusSigned, "the answer is %+v, expected status signed", shown)
	})
}

func TestReplicaThatOvertakesItsCheckpointDoesNotInstallIt(t *testing.T) {
	runScript(t, func(s *scenario) {
		side, lagging := s.nodes[:4], s.nodes[4]
		s.connectSides(side)
		s.forceCheckpoint(side, lagging)
		release := holdMessages[*peerproto.Chunk](s)
		s.network.heal()
		s.waitUntil(recoveryTimeout, "the transfer has begun", func() bool { return s.coverage["held message"] > 0 })
		side[0].process.set.BeginShutdown() // Every other leader has the whole log.
		checkpointIndex := side[0].getStatus(0).Applied
		s.waitUntil(recoveryTimeout, "the replica is past the checkpoint", func() bool { return lagging.getStatus(0).Applied > checkpointIndex })
		release()
		s.runFor(time.Minute) // An installation would first wait for the replica's own snapshot to expire.
		s.require(s.coverage["checkpoint installed"] == 0, "the replica went back to the checkpoint")
	})
}
