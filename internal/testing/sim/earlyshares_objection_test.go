package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// The follower has applied neither the payment's first request nor its approval.
func TestLaggingObjectorHearsOfAnApprovedPayment(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		policy, p := *r.wallet.policy, r.newValidPayment()
		policy.Version, policy.Approvals = 2, []api.ApprovalTier{{Above: 1, Required: 1}}
		r.appendRequest(r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		r.follower.denyRule = "deny.payees"
		r.withholdRequests(r.signPayment(p))
		r.withholdRequests(r.signDecision(p, api.DecisionApprove, ""))
		r.runFor(time.Millisecond)
		requests := []*logformat.Request{r.signPayment(p)}
		r.requireEarlyVerdicts(r.withholdRequests(requests...), requests)
		r.requireAppliedVerdicts(peerproto.VerdictObject)
	})
}

// The first remote signer sends a notice with its early share, before the second one's notice.
func TestNoticeOfOneSignerHidesNoNoticeOfAnother(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.measureLongestWait(time.Second)
		s.selectFirstSigners(func(rank int, signer *node, request *peerproto.SignRequest) {
			if rank == 0 {
				signer.process.schedule(0, func() { signer.process.Send(s.nodes[0].id, 0, &peerproto.ObjectionNotice{Round: request.Round}) })
			} else {
				signer.denyRule, signer.storage.stalledUntil = "deny.payees", s.now+100*time.Millisecond
			}
		})
		s.pay(s.newValidPayment(), api.StatusRefused)
	})
}

// The round is abandoned after the notice, so the signer's reply finds no round.
func TestNoticeDelaysABlockOnlyUntilItsSendersReply(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"abstention", "crash"} {
		t.Run(fault, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.measureLongestWait(time.Second)
				s.selectFirstSigners(func(rank int, signer *node, request *peerproto.SignRequest) {
					if rank == 0 {
						signer.denyRule, signer.storage.stalledUntil = "deny.payees", s.now+30*time.Millisecond
						s.schedule(20*time.Millisecond, func() {
							if signer.denyRule = ""; fault == "crash" {
								signer.kill()
							}
						})
					} else if fault == "abstention" {
						request.NonceIDs[0] = 0
					}
				})
				start := s.now
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.require(s.now-start < 300*time.Millisecond, "the payment took %v, expected less than 300 ms", s.now-start)
			})
		})
	}
}

// Operator 2 sends a notice in each round, and its share just before the timeout.
func TestSignerOfFalseNoticesIsAvoided(t *testing.T) {
	t.Parallel()
	for _, sendsNotices := range []bool{false, true} {
		t.Run(fmt.Sprint("notices ", sendsNotices), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.measureLongestWait(time.Second)
				leader, staller := s.nodes[0], s.nodes[1]
				staller.delaySignReplies(550 * time.Millisecond)
				leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
					if to == staller.id && sendsNotices {
						staller.process.schedule(s.latency, func() { staller.process.Send(leader.id, 0, &peerproto.ObjectionNotice{Round: request.Round}) })
					}
				})
				const count = 100
				var slowCount int
				for range count {
					start := s.now
					if s.pay(s.newValidPayment(), api.StatusSigned); s.now-start > 400*time.Millisecond {
						slowCount++
					}
				}
				s.require(slowCount <= count/10, "%d of %d payments took over 400 ms, expected at most a tenth", slowCount, count)
			})
		})
	}
}

func TestObjectorWaitsForTheApply(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		var recipients cluster.OperatorSet
		r.follower.denyRule = "deny.payees"
		r.follower.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, _ *peerproto.Objection) {
			recipients = recipients.With(to.Operator())
		})
		requests := r.signValidPayments(1)
		r.requireEarlyVerdicts(r.withholdRequests(requests...), requests)
		r.requireAppliedVerdicts(peerproto.VerdictObject)
		r.require(recipients.Len() == cluster.OperatorCount-1, "the operators %b got the objection, expected all others", recipients)
	})
}

// The other two signers answer a one-way delay before the objector, and two more operators could replace it.
func TestEarlySharesOutrunNoObjection(t *testing.T) {
	t.Parallel()
	for _, id := range []api.Chain{api.ChainSolana, api.ChainBase} {
		t.Run(id.String(), func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				leader, followers := w.startBaseCluster(id)
				s := &scenario{w, w.wallets[0]}
				s.setLatency(35 * time.Millisecond)
				for range 30 { // The round timeout adapts to early shares.
					w.signPayments(1)
				}
				for rank := range 2 * len(followers) {
					var signers []cluster.NodeID
					leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, _ *peerproto.SignRequest) {
						if signers = append(signers, to); len(signers) == 1+rank%2 {
							w.nodes[to.Operator()-1].denyRule = "deny.payees"
						}
					})
					reason := s.pay(w.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1}), api.StatusRefused).Reason
					s.require(reason.Code == api.ReasonSignerDisagreement && len(signers) == 2, "the reason is %+v after requests to %v", reason, signers)
					w.nodes[signers[rank%2].Operator()-1].denyRule = ""
				}
			})
		})
	}
}

// selectFirstSigners calls prepare with the two remote signers of the next round, before they get its request.
func (s *scenario) selectFirstSigners(prepare func(rank int, signer *node, request *peerproto.SignRequest)) {
	count := 0
	s.nodes[0].rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
		if count++; count <= 2 {
			prepare(count-1, s.nodes[to.Operator()-1], request)
		}
	})
}

func TestSlowObjectorIsNotHedged(t *testing.T) {
	t.Parallel()
	for _, hasAbstention := range []bool{false, true} {
		t.Run(fmt.Sprint("abstention ", hasAbstention), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.measureLongestWait(time.Second)
				s.selectFirstSigners(func(rank int, signer *node, request *peerproto.SignRequest) {
					if rank == 0 {
						signer.denyRule, signer.storage.stalledUntil = "deny.payees", s.now+100*time.Millisecond
					} else if hasAbstention {
						request.NonceIDs[0] = 0
					}
				})
				s.pay(s.newValidPayment(), api.StatusRefused)
			})
		})
	}
}

func TestOnlyASignersFirstNoticeDelaysAHedge(t *testing.T) {
	t.Parallel()
	for isSigner, maxWait := range map[bool]time.Duration{false: 200 * time.Millisecond, true: 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("signer ", isSigner), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.selectFirstSigners(func(rank int, signer *node, request *peerproto.SignRequest) {
					if rank > 0 {
						return
					}
					signer.rewrite = dropMessages[*peerproto.SignReply]
					sender := signer
					if !isSigner {
						sender = s.listNodes(cluster.AllOperators &^ request.Signers)[0]
					}
					for i := range time.Duration(200) {
						sender.process.schedule(i*10*time.Millisecond, func() { sender.process.Send(s.nodes[0].id, 0, &peerproto.ObjectionNotice{Round: request.Round}) })
					}
				})
				start := s.now
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.require(s.now-start <= maxWait, "the payment took %v, expected at most %v", s.now-start, maxWait)
			})
		})
	}
}
