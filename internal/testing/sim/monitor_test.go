package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Each case makes an honest node break one rule while a round is closed, which firstNonSigner has voted for and secondNonSigner has not.
func TestMonitorFindsBrokenRulesOfDirectRounds(t *testing.T) {
	requireDirectRounds(t)
	t.Parallel()
	sendToLeader := func(d *directScript, from role, message peerproto.Message) {
		d.getNode(from).process.Send(d.getNode(leaderRole).id, 0, message)
	}
	sendShare := func(d *directScript, from role, payment logformat.PaymentID) {
		sendToLeader(d, from, &peerproto.MaskShares{IsFast: true, IsVote: true, Members: []peerproto.MaskShare{{Payment: payment}}})
	}
	sendSignature := func(d *directScript, from role, round logformat.RoundID) {
		sendToLeader(d, from, &peerproto.VoteReport{Round: round, MayHaveVoted: 1, Applied: logformat.VoidSignature{Level: logformat.VoidApplied, Members: 1}})
	}
	storeVote := func(d *directScript, from role, round logformat.RoundID) {
		d.committed.checkVotes(d.getNode(from).id, &durableLog{votes: []logformat.Vote{{Round: round, Sum: d.inventSum(d.wallet.address.Chain)}}})
	}
	for expected, breakRule := range map[string]func(*directScript, *payment, *trackedPin){
		"fast share without a pin": func(d *directScript, _ *payment, pin *trackedPin) { sendShare(d, firstNonSigner, pin.payment+1) },
		"early fast share":         func(d *directScript, _ *payment, pin *trackedPin) { sendShare(d, secondNonSigner, pin.payment) },
		"wrong fast share":         func(d *directScript, _ *payment, pin *trackedPin) { sendShare(d, firstNonSigner, pin.payment) },
		"vote and Void":            func(d *directScript, _ *payment, pin *trackedPin) { sendSignature(d, firstNonSigner, pin.round) },
		"early Void": func(d *directScript, _ *payment, _ *trackedPin) {
			sendSignature(d, secondNonSigner, logformat.RoundID{Index: 1})
		},
		"vote without a pin": func(d *directScript, _ *payment, _ *trackedPin) {
			storeVote(d, secondNonSigner, logformat.RoundID{Index: 1})
		},
		"second vote": func(d *directScript, _ *payment, pin *trackedPin) { storeVote(d, firstNonSigner, pin.round) },
		"wrong vote":  func(d *directScript, _ *payment, pin *trackedPin) { storeVote(d, leaderRole, pin.round) },
		"denied vote": func(d *directScript, _ *payment, pin *trackedPin) {
			sendToLeader(d, firstNonSigner, &peerproto.VoteReport{Round: pin.round})
		},
		"mask reuse": func(d *directScript, _ *payment, pin *trackedPin) {
			sendToLeader(d, firstSigner, &peerproto.SignReply{RoundID: pin.round, Members: []peerproto.MemberReply{{Verdict: approves}}})
		},
		"follows a returned signature": func(d *directScript, p *payment, _ *trackedPin) {
			d.monitor.noteSignature(p, []byte{1})
			d.filters = nil
		},
		"a client has signature": func(d *directScript, p *payment, pin *trackedPin) {
			d.filters = nil
			d.waitUntil(setupTimeout, "the payment has ended", func() bool { return pin.final != nil })
			d.monitor.noteSignature(p, []byte{1})
		},
		"can open it": func(d *directScript, _ *payment, pin *trackedPin) {
			d.filters = nil
			d.waitUntil(setupTimeout, "the round is void", func() bool { return pin.voidSignerCount > 0 })
			for _, n := range d.listRoles(leaderRole | remoteSigners) {
				n.isDishonest = true
			}
			d.committed.checkVoidRoundStaysClosed(pin)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			_, err := simulate(1, nil, func(w *world) {
				d := newDirectScript(w, api.ChainSolana)
				d.limitVoters(firstNonSigner)
				d.preventDecision()
				p, pin := d.pinPayment()
				d.waitUntil(setupTimeout, "the round is closed", func() bool { return pin.closeIndex > 0 && pin.releasers.Len() == 1 })
				d.runFor(stepDuration)
				breakRule(d, p, pin)
				d.runFor(time.Second)
			})
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the run ended with %v, expected %q", err, expected)
			}
		})
	}
}
