package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func ignoreAllRequests(*logformat.Request) bool { return true }

func accuseAllOperators(nodes []*node) {
	for _, n := range nodes {
		n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, status *peerproto.NodeStatus) {
			status.Shards[0].Accused = cluster.AllOperators
		})
	}
}

func TestLeaderThatIgnoresRequestsIsReplaced(t *testing.T) {
	runRogue(t, func(r *rogue) { mustSucceed(r.checkPaymentIsSigned(r.wallet)) })
}

func TestTwoLeadersThatIgnoreRequestsAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenario(w)
		s.setLatency(drawItem(w, time.Millisecond, 20*time.Millisecond))
		s.runFor(time.Second)
		for _, timeout := range []time.Duration{history.MaxWait, history.MaxWait * 3 / 2} {
			s.findLeader(0).ignoresRequest = ignoreAllRequests
			s.putPayment(s.newValidPayment(), nil)
			s.waitForCalls(timeout)
		}
		s.findLeader(0).kill()
		s.runFor(time.Second)
		s.require(s.findLeader(0).ignoresRequest == nil, "the deposed node %v was elected again", s.findLeader(0).id)
	})
}

func TestLeaderThatIgnoresOnlyOnePaymentIsReplaced(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		ignored := s.newValidPayment()
		s.nodes[0].ignoresRequest = func(request *logformat.Request) bool { return request.RequestID == ignored.requestID }
		s.putPayment(ignored, nil)
		s.measureLongestWait(5 * time.Second)
		s.require(s.findLeader(0) != s.nodes[0] && ignored.answer.CreatedAt.Before(s.payments[len(s.payments)-1].answer.CreatedAt),
			"the payment waited until the other traffic had ended")
	})
}

func TestLeaderThatReservesButDoesNotSignIsReplaced(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].rewrite = dropMessages[*peerproto.SignRequest]
		s.putPayment(s.newValidPayment(), nil)
		s.waitForCalls(2 * history.MaxWait)
	})
}

func TestDeposedLeaderGetsNoShardBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0, 10)
		s.runFor(3 * time.Second)
		countLedShards := func(n *node) (count int) {
			for id := range cluster.Shard(s.shardCount) {
				if s.findLeader(id) == n {
					count++
				}
			}
			return count
		}
		deposed := s.findLeader(s.wallet.business.shard)
		deposed.ignoresRequest = ignoreAllRequests
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
		remainingCount := countLedShards(deposed)
		s.runFor(15 * time.Second)
		s.require(countLedShards(deposed) == remainingCount, "the deposed node leads %d shards, expected %d", countLedShards(deposed), remainingCount)
	})
}

// The dishonest followers also relay calls that the leader rightly leaves out of the log, and that expire without an answer.
func TestDishonestFollowersDeposeNoLeader(t *testing.T) {
	runWithDishonest(t, 4, func(s *scenario, dishonest []*node) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		accuseAllOperators(dishonest)
		p, term := s.newValidPayment(), s.nodes[0].getStatus(0).Term
		forged := s.signPayment(p)
		forged.Signature[40] ^= 1
		for _, invalid := range []*logformat.Request{forged, s.signRequest(s.credentials.approver, "PUT", p.getPath(), &p.body)} {
			for end := s.now + 4*time.Second; s.now < end; s.runFor(stepDuration) {
				for _, n := range s.nodes {
					n.process.set.GetShards()[0].OfferCall(&watchdog.Call{Request: invalid})
				}
			}
		}
		s.requireSigning(time.Second, stepDuration)
		s.require(s.nodes[0].getStatus(0).Term == term, "the leader was deposed")
	})
}

func TestUnopenableSealDeposesNoLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		mustSucceed(s.checkBadSignerIsAvoided(func(share *peerproto.MaskShare) { corruptScalar(&share.Share) }))
		s.require(s.nodes[2].getStatus(0).Accused == 0, "a leader is accused for the fault of a signer")
	})
}

// With two dishonest followers, one honest accusation would suffice.
func TestOverloadDeposesNoLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		const signingTime = 10 * time.Millisecond
		s.wallet = s.addWallet(1000 * paymentAmount)
		leader, busyUntil := s.nodes[0].process, time.Duration(0)
		leader.rewrite = func(sent *packet) []*packet { // Each round has two such requests.
			_, message, _ := peerproto.DecodeMessage(sent.data)
			request, isRequest := message.(*peerproto.SignRequest)
			if !isRequest {
				return []*packet{sent}
			}
			busyUntil = max(busyUntil, s.now) + time.Duration(len(request.Members))*signingTime/2
			leader.schedule(busyUntil-s.now, func() { s.network.send(leader, sent) })
			return nil
		}
		accuseAllOperators(s.nodes[3:])
		for end := s.now + 2*time.Second; s.now < end; s.runFor(signingTime / 3) {
			s.putPayment(s.newValidPayment(), nil)
		}
		s.schedule(3*time.Second, func() { leader.rewrite = nil })
		s.waitUntil(completionTimeout, "every call has an answer", func() bool {
			s.require(!slices.ContainsFunc(s.nodes, func(n *node) bool { return n.getStatus(0).Accused != 0 }), "a follower accuses the leader")
			return s.openCallCount == 0
		})
		s.require(s.coverage["call that did not start"] > 0, "no call was shed")
	})
}
