package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// signAbort returns an abort that names objector and has the dishonest leader's own signature.
func (r *rogue) signAbort(id logformat.PaymentID, digest [32]byte, objector cluster.Operator) logformat.Abort {
	identity := r.credentials.secrets[r.process.id.Operator()-1].Identity
	return logformat.Abort{Payment: id, Digest: digest, Objector: objector, Signature: logformat.SignObjection(r.credentials.manifest, identity, digest, "")}
}

// getCommittedPayment returns p as the committed log has it.
func (s *scenario) getCommittedPayment(p *payment) *api.Payment {
	return must(s.monitor.references[0].ledger.GetPayment(s.credentials.agent.key, p.wallet.business.name, p.wallet.name, p.requestID, s.getUnixMilli()))
}

func TestLeaderCannotAbortInAnotherOperatorsName(t *testing.T) {
	runRogue(t, func(r *rogue) {
		p := r.newValidPayment()
		open := r.appendRequest(r.signPayment(p))
		id, digest := open.ID, open.Evaluation.Digest
		r.appendEntry(0, logformat.AppendAbort(logformat.AppendAbort(nil, r.signAbort(id, digest, 5)), logformat.Abort{Payment: id, Digest: digest, Objector: 5}))
		r.require(r.getCommittedPayment(p).Status == api.StatusSigning, "an abort that operator 5 did not sign took effect")
		r.appendEntry(0, logformat.AppendAbort(nil, r.signAbort(id, digest, 1)))
		reason := r.getCommittedPayment(p).Reason
		r.require(reason != nil && reason.Objector == 1, "the leader's own abort gave reason %+v, expected objector 1", reason)
	})
}

// runWithObjector makes operator 2 a signer of every round, and turns each of its replies into an objection.
func runWithObjector(t *testing.T, edit func(*peerproto.MemberReply), script func(*scenario)) {
	t.Helper()
	runScript(t, func(s *scenario) {
		s.nodes[3].kill()
		s.nodes[4].kill()
		if !s.disablesDirectRounds {
			s.runFor(time.Second) // Until the leader notices, it opens a direct round, which three operators can only fail.
		}
		s.nodes[1].isDishonest = true
		s.nodes[1].rewrite = rewriteMemberReplies(func(reply *peerproto.MemberReply) {
			if reply.Verdict == peerproto.VerdictApprove {
				reply.Verdict, reply.Objection = peerproto.VerdictObject, "denied"
				reply.Signature = new(logformat.SignObjection(s.credentials.manifest, s.credentials.secrets[1].Identity, reply.Digest, reply.Objection))
				edit(reply)
			}
		})
		script(s)
	})
}

func TestSignedObjectionRefusesPayment(t *testing.T) {
	runWithObjector(t, func(*peerproto.MemberReply) {}, func(s *scenario) {
		reason := s.pay(s.newValidPayment(), api.StatusRefused).Reason
		s.require(reason.Objector == 2, "reason is %+v, expected objector 2", reason)
	})
}

func TestOtherDigestIsTheCoordinatorsOwnObjection(t *testing.T) {
	runWithObjector(t, func(reply *peerproto.MemberReply) { reply.Digest[0]++ }, func(s *scenario) {
		reason := s.pay(s.newValidPayment(), api.StatusRefused).Reason
		s.require(reason.Objector == 1, "reason is %+v, expected objector 1", reason)
	})
}

func TestObjectionWithInvalidSignatureIsAnAbstention(t *testing.T) {
	objectionCount := 0
	runWithObjector(t, func(reply *peerproto.MemberReply) { reply.Signature[0]++; objectionCount++ }, func(s *scenario) {
		p, leader := s.newValidPayment(), s.findLeader(0)
		s.putPayment(p, nil)
		s.waitUntil(setupTimeout, "operator 2 has objected", func() bool { return objectionCount > 0 })
		s.nodes[3].start()
		s.waitForCalls(setupTimeout)
		s.require(p.answer.Status == api.StatusSigned, "answer is %+v, expected a signature", p.answer)
		s.require(s.findLeader(0) == leader, "the leader has changed, expected the one that got the objection to sign")
	})
}

// objectionScenario has three running operators, so objector is a signer of every round until an absent one starts.
type objectionScenario struct {
	*scenario
	leader, objector, follower *node
	absent                     []*node
	payment                    *payment
}

// runWithDenyRule runs script on both chains. It then requires the payment to be refused for objector's rule.
func runWithDenyRule(t *testing.T, script func(*objectionScenario)) {
	t.Helper()
	t.Parallel()
	for _, id := range []api.Chain{api.ChainSolana, api.ChainBase} {
		t.Run(id.String(), func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				leader, followers := w.startBaseCluster(id)
				s := &objectionScenario{scenario: &scenario{w, w.wallets[0]}, leader: leader, follower: followers[0], objector: followers[1], absent: followers[2:]}
				for _, n := range s.absent {
					n.kill()
				}
				w.runFor(time.Second)
				s.objector.denyRule = "deny.payees"
				s.payment = w.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1})
				script(s)
				w.waitForCalls(setupTimeout)
				answer := s.payment.answer
				s.require(answer.Status == api.StatusRefused && answer.Reason.Code == api.ReasonSignerDisagreement,
					"the status is %s with reason %+v, expected signer_disagreement", answer.Status, answer.Reason)
			})
		})
	}
}

// waitForObjection submits the payment, and returns when the objector has objected. The objector sends only
// those replies and objections for which isDelivered returns true.
func (s *objectionScenario) waitForObjection(isDelivered func(*packet) bool) {
	hasObjected := false
	s.objector.rewrite = func(sent *packet) []*packet {
		switch _, message, _ := peerproto.DecodeMessage(sent.data); message.(type) {
		case *peerproto.SignReply, *peerproto.Objection:
			if hasObjected = true; !isDelivered(sent) {
				return nil
			}
		}
		return []*packet{sent}
	}
	s.putPayment(s.payment, nil)
	s.waitUntil(time.Second, "the signer has objected", func() bool { return hasObjected })
}

func (s *objectionScenario) replaceObjector() {
	s.objector.kill()
	for _, n := range s.absent {
		n.start()
	}
}

func TestObjectionAfterAnAbstentionRefusesPayment(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithDenyRule(t, func(s *objectionScenario) {
		s.network.impair([]*node{s.objector}, s.nodes, impairment{delay: 40 * time.Millisecond})
		s.leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			if to == s.follower.id {
				request.Index = 0 // The follower abstains at once.
			}
		})
		s.waitForObjection(func(*packet) bool { return true })
		s.runFor(time.Second)
		s.replaceObjector()
	})
}

// Only the leader hears the objection, and it crashes before another disk has the abort.
func TestObjectionOutlivesItsLeaderAndItsObjector(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithDenyRule(t, func(s *objectionScenario) {
		s.waitForObjection(func(sent *packet) bool {
			s.leader.rewrite = dropMessages[*peerproto.ReplicaMessage]
			return sent.to == s.leader.id
		})
		s.runFor(30 * time.Millisecond)
		s.leader.kill()
		s.replaceObjector()
	})
}

func TestLostObjectionIsRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithDenyRule(t, func(s *objectionScenario) {
		s.waitForObjection(func(*packet) bool { return false })
		s.leader.rewrite = dropMessages[*peerproto.SignRequest]
		s.runFor(time.Second)
		s.objector.rewrite = nil
	})
}

// waitForHeldReply also waits for the reservation, which an early share precedes.
func (s *scenario) waitForHeldReply(timeout time.Duration) {
	s.waitUntil(timeout, "a signer has replied for a reserved payment", func() bool {
		return s.coverage["held message"] > 0 && len(s.monitor.references[0].ledger.ListOpenPayments()) > 0
	})
}

func TestUnaskedObjectionNeedsAnUnbannedOperatorsSignatureOnTheDigest(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]api.Status{
		"valid": api.StatusRefused, "banned": api.StatusSigned, "other key": api.StatusSigned, "other digest": api.StatusSigned,
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				leader, sender, p := s.nodes[0], s.nodes[4], s.newValidPayment()
				if sender.isDishonest = true; name == "banned" {
					leader.kill()
					leader.bans = cluster.NewOperatorSet(5)
					leader.start()
					s.forceLeader(s.nodes[1:], func() bool { return leader.getStatus(0).IsLeader })
				}
				release := holdMessages[*peerproto.SignReply](s)
				s.putPayment(p, nil)
				s.waitForHeldReply(setupTimeout)
				open := s.monitor.references[0].ledger.ListOpenPayments()[0]
				digest := s.monitor.references[0].ledger.ComputeObjectionDigest(open)
				abort, identity := logformat.Abort{Payment: open.ID, Digest: digest, Objector: 5}, s.credentials.secrets[4].Identity
				switch name {
				case "other key":
					abort.Objector = 4
				case "other digest":
					abort.Digest[0]++
				}
				abort.Signature = logformat.SignObjection(s.credentials.manifest, identity, abort.Digest, "")
				sender.process.Send(s.nodes[1].id, 0, &peerproto.Objection{Index: open.Evaluation.Index, Abort: abort})
				s.runFor(stepDuration)
				release()
				s.waitForCalls(setupTimeout)
				s.require(p.answer.Status == expected, "the status is %s, expected %s", p.answer.Status, expected)
			})
		})
	}
}

// The objection arrives while the leader waits for the commit of a seal under an old policy.
func TestObjectionBindsALaterEvaluation(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader, p, policy := s.nodes[0], s.newValidPayment(), *s.wallet.policy
		release := holdMessages[*peerproto.SignReply](s)
		s.putPayment(p, nil)
		s.waitForHeldReply(time.Second)
		open := s.monitor.references[0].ledger.ListOpenPayments()[0]
		objection := &peerproto.Objection{Abort: logformat.Abort{Payment: open.ID, Digest: s.monitor.references[0].ledger.ComputeObjectionDigest(open), Objector: 5}}
		objection.Signature = logformat.SignObjection(s.credentials.manifest, s.credentials.secrets[4].Identity, objection.Digest, "")
		policy.Version++
		s.submitTo(leader, s.signRequest(s.credentials.admin, "PUT", s.wallet.getPath()+"/policy", &policy))
		editIndex := leader.getStatus(0).LastIndex
		release()
		s.waitUntil(time.Second, "the seal is proposed", func() bool { return leader.getStatus(0).LastIndex > editIndex })
		leader.process.set.HandleMessage(peers.Link{Peer: s.nodes[4].id}, 0, objection)
		s.waitForCalls(setupTimeout)
		s.require(p.answer.Status == api.StatusRefused, "the status is %s, expected refused", p.answer.Status)
		s.require(p.answer.Reason.Objector == 5, "the objector is %d, expected 5", p.answer.Reason.Objector)
	})
}

func TestObjectorObjectsAgainToANewEvaluation(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		seal, policy := r.runRound(open), *r.wallet.policy
		follower.denyRule = "deny.payees"
		r.require(!r.obtainsShare(follower, open.ID, open.Evaluation.Index), "a share for a denied payment")
		var latest peerproto.Objection
		follower.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, objection *peerproto.Objection) { latest = *objection })
		policy.Version++
		r.appendRequest(r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		r.appendEntry(0, appendSeal(nil, *seal))
		r.require(open.Evaluation.Digest != seal.Digest, "the payment was not evaluated again")
		r.require(latest.Index == open.Evaluation.Index && latest.Digest == r.committed.ledger.ComputeObjectionDigest(open),
			"the latest objection is %+v, expected index %d and the objection digest", latest, open.Evaluation.Index)
	})
}

func TestEveryReplicaCountsALeadersAborts(t *testing.T) {
	runRogue(t, func(r *rogue) {
		open := r.appendRequest(r.signPayment(r.newValidPayment()))
		r.appendEntry(0, logformat.AppendAbort(nil, r.signAbort(open.ID, open.Evaluation.Digest, 1)))
		for _, n := range r.listNodes(cluster.AllOperators &^ r.dishonest) {
			count := n.process.set.CountObjections(1)
			r.require(count == 1, "node %v counts %d objections of operator 1, expected 1", n.id, count)
		}
	})
}
