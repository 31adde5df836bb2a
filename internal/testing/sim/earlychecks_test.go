package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// These tests require a signer to run each of its checks before the apply too.

func TestNoEarlyShareForAForgedRequest(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		requests := r.signValidPayments(2)
		requests[0].Signature[40] ^= 1
		r.requireEarlyVerdicts(r.withholdRequests(requests...), requests, peerproto.VerdictObject, approves)
		r.require(r.hasAlarm(alarm.ForgedRequest, r.follower), "the signer raised no alarm")
	})
}

func TestNoEarlyShareForARequestThatGetsAProblem(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]func(*withholdingRogue, *payment) *logformat.Request{
		"no agent": func(r *withholdingRogue, p *payment) *logformat.Request {
			return r.signRequest(r.credentials.admin, "PUT", p.getPath(), &p.body)
		},
		"old timestamp": func(r *withholdingRogue, p *payment) *logformat.Request {
			return r.signRequestAt(r.getUnixMilli()-api.MaxClockSkew.Milliseconds()-1, r.credentials.agent, "PUT", p.getPath(), &p.body)
		},
		"past valid_until": func(r *withholdingRogue, p *payment) *logformat.Request {
			return r.signRequest(r.credentials.agent, "PUT", fmt.Sprint(p.getPath(), "?", api.ValidUntilParameter, "=", r.getUnixMilli()), &p.body)
		},
		"rejected before": func(r *withholdingRogue, p *payment) *logformat.Request {
			request := r.signPayment(p)
			r.appendEntry(0, logformat.AppendRejection(nil, request, api.ProblemForbidden))
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithholdingRogue(t, func(r *withholdingRogue) {
				requests := append(r.signValidPayments(1), sign(r, r.newValidPayment()))
				index := r.withholdRequests(requests...)
				r.requireEarlyVerdicts(index, requests[:1], approves)
				r.requireEarlyVerdicts(index, requests[1:])
				r.requireAppliedVerdicts(abstains)
			})
		})
	}
}

// The entry's timestamp precedes the agent's expiry, and the clocks follow it.
func TestNoEarlyShareForAnExpiredAgent(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setAgentLifetime(2 * time.Minute)
		r := s.startWithholdingRogue(1)
		requests := r.signValidPayments(1)
		index := r.withholdRequests(requests...)
		r.requireEarlyVerdicts(index, requests, approves)
		for _, n := range s.nodes {
			n.clockOffset = 3 * time.Minute
		}
		r.runFor(time.Second)
		r.requireEarlyVerdicts(index, requests)
	})
}

func TestNoEarlyShareAtAFarClock(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		requests := r.signValidPayments(1)
		index := r.withholdRequests(requests...)
		r.requireEarlyVerdicts(index, requests, approves)
		for _, minutes := range []time.Duration{-6, 6} {
			r.follower.clockOffset = minutes * time.Minute
			r.requireEarlyVerdicts(index, requests)
		}
		r.follower.clockOffset = 0
	})
}

// An early round and one after the apply have the same digest, so only R separates their masks.
func TestLeaderOpensOnlyOneOfAnEarlyAndALaterRound(t *testing.T) {
	t.Parallel()
	for _, sealsEarly := range []bool{false, true} {
		t.Run(fmt.Sprint("seals early ", sealsEarly), func(t *testing.T) {
			runTruncatingRogue(t, func(r *withholdingRogue) {
				early, _ := r.collectEarlySeal(r.getUnixMilli()+1000, r.signValidPayments(1)[0])
				r.commit()
				open := r.committed.ledger.ListOpenPayments()[0]
				early.Payment = open.ID
				seals := []*logformat.Seal{r.runRound(open), early}
				if sealsEarly {
					slices.Reverse(seals)
				}
				r.require(!r.canOpen(early), "opened an early round before its seal")
				r.appendEntry(0, appendSeal(appendSeal(nil, *seals[0]), *seals[1]))
				r.require(r.canOpen(seals[0]) && !r.canOpen(seals[1]), "expected only the first of two seals to open")
			})
		})
	}
}

// The replacing entry has the same index, time and request, behind a command that takes the last of the cap or freezes the wallet.
func TestLeaderCannotSealEarlySharesAfterAnotherCommand(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]func(*withholdingRogue) []*logformat.Request{
		"none": func(*withholdingRogue) []*logformat.Request { return nil },
		"cap":  func(r *withholdingRogue) []*logformat.Request { return r.signValidPayments(capPaymentCount) },
		"freeze": func(r *withholdingRogue) []*logformat.Request {
			return []*logformat.Request{r.signRequest(r.credentials.admin, "POST", r.wallet.getPath()+"/freeze", nil)}
		},
		"denied payee": func(r *withholdingRogue) []*logformat.Request {
			return []*logformat.Request{r.signRestriction(r.wallet.business, r.wallet.payees, true, api.Hash{})}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTruncatingRogue(t, func(r *withholdingRogue) {
				r.withholdPadding()
				request, timestamp := r.signValidPayments(1)[0], r.getUnixMilli()+time.Minute.Milliseconds()
				seal, evaluation := r.collectEarlySeal(timestamp, request)
				r.replaceWithheldEntries()
				for r.replica.GetStatus().LastIndex < evaluation.Index-1 {
					r.appendEntry(0, nil)
				}
				commands := r.encodeRequests(append(sign(r), request)...)
				for seal.Payment = range logformat.PaymentID(capPaymentCount + 2) {
					commands = appendSeal(commands, *seal)
				}
				r.withhold(timestamp, commands)
				r.commit()
				isOpened := false
				for seal.Payment = range logformat.PaymentID(capPaymentCount + 2) {
					isOpened = isOpened || r.canOpenAs(seal, evaluation)
				}
				r.require(isOpened == (name == "none"), "isOpened = %t", isOpened)
			})
		})
	}
}

// The signer that predicts has a session for the retry and the duplicate. The one that waits for the apply has none.
func TestBaseSignersThatDifferAboutCopiesBanNobody(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, _ := w.startBaseCluster(api.ChainBase)
		s, replies := &scenario{w, w.wallets[0]}, []*peerproto.SignReply{}
		w.signPayments(2)
		s.selectFirstSigners(func(rank int, signer *node, _ *peerproto.SignRequest) {
			signer.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) { replies = append(replies, reply) })
			if rank == 0 {
				signer.passDelay = 12 * time.Millisecond // It gets the entry and its commit in one pass.
			}
		})
		intent := history.Request{Payee: s.wallet.payees[0], Amount: 1}
		first := s.newPayment(s.wallet, intent)
		var requests []*logformat.Request
		for i, path := range []string{first.getPath(), first.getPath(), first.getPath() + "-duplicate"} {
			requests = append(requests, s.signRequestAt(s.getUnixMilli()+int64(i), s.credentials.agent, "PUT", path, &first.body))
		}
		statuses := make([]api.Status, len(requests)+1)
		for i, request := range append(requests, s.signPayment(s.newPayment(s.wallet, intent))) {
			submitCommand(leader.process.set, 0, request, func(outcome ledger.Outcome, err error) {
				s.require(err == nil && outcome.Payment != nil, "request %d got %+v and error %v", i, outcome, err)
				statuses[i] = outcome.Payment.Status
			})
		}
		w.runFor(history.MaxWait)
		s.require(len(replies) == 2 && replies[0].IsEarly != replies[1].IsEarly, "the replies are %v, expected an early one and another", replies)
		s.require(slices.Equal(statuses, []api.Status{api.StatusSigned, api.StatusSigned, api.StatusRefused, api.StatusSigned}), "the statuses are %v", statuses)
		for _, n := range w.nodes {
			s.require(n.bans == 0 && len(n.process.set.Alarms.GetAll()) == 0, "node %v has the bans %b and the alarms %v", n.id, n.bans, n.process.set.Alarms.GetAll())
		}
	})
}
