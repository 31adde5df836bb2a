package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// No client calls after the outage, so nothing confirms the time.
func TestKeyEpochPassesAVoidedPaymentOfAnIdleShard(t *testing.T) {
	runDirectOnBothChains(t, func(d *directScript) {
		d.limitVoters(0)
		allowDecision := d.preventDecision()
		p, _ := d.pinPayment()
		d.submitProposal(d.draftProposal(d.credentials.manifest, "rrrrr"))
		d.waitUntil(epochTimeout, "the log has the certificate", func() bool { return d.committed.ledger.GetCertifiedManifests().GetNewest().Epoch > 0 })
		d.killAll()
		allowDecision()
		d.runFor(2 * api.MaxClockSkew)
		d.startRoles(secondSigner | nonSigners)
		d.runFor(3 * time.Second)
		d.requireCoverage("Void by three")
		d.startRoles(allRoles)
		d.waitForSwitch(1)
		d.waitForRetirement()
		d.excuseWaits()
		d.pay(p, api.StatusSigned)
		d.requireCoverage("Seal after a Void by three")
		d.finish()
	})
}

// The recovery switches the epoch while the round is undecided, and the epoch of its seeds is retired before the reconciliation.
func TestRecoveryInALaterEpochReturnsAListedSignature(t *testing.T) {
	t.Parallel()
	for _, states := range []string{"rrrrr", "rrrrn"} {
		t.Run(states, func(t *testing.T) {
			runDirect(t, func(d *directScript) {
				p, signature := d.returnUnrecordedSignature()
				backup := d.nodes[1].storage.disks.clone()
				d.healAll()
				d.startEpoch(states)
				d.waitForRetirement()
				d.loseAllButBackup(backup)
				d.runRecoveryTool()
				d.requireRefreshAfterRecovery()
				r := &repeatedRecoveryRun{scenario: d.scenario, dataDirectory: t.TempDir()}
				r.reconcileAndUnfreeze(p.describeAsLost(signature))
				answer := r.submitAndWait(p)
				d.require(answer.Payment != nil && bytes.Equal(answer.Payment.Signature, signature), "the retry has answer %+v, expected signature %x", answer.Payment, signature)
				r.requireSignedTotal(paymentAmount)
			})
		})
	}
}

// The payments fill the cap and the rate exactly. Up to three outages interrupt their rounds, and may cross midnight.
//
// To reproduce a failure: go test ./internal/testing/sim -run TestRandomLongOutagesOfDirectRounds -first-seed N -direct-seeds 1 -log
func TestRandomLongOutagesOfDirectRounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, func(w *world) {
		chain := api.ChainSolana
		if w.drawPercent(10) && !isRaceBuild {
			chain = api.ChainBase
		}
		d := newDirectScript(w, chain)
		const count = 6
		total := api.Amount(count * paymentAmount)
		d.usePolicy(api.WalletPolicy{
			DailyCap: total, PaymentsPerMinute: new(uint32(count)), AgentLimits: map[api.Key]api.AgentLimits{d.credentials.agent.key: {DailyCap: &total, TotalCap: &total}},
		})
		if w.drawPercent(50) {
			d.approachMidnight(1100*time.Millisecond + w.drawDuration(drawItem(w, time.Second, 40*time.Second)))
		}
		start := d.getTime()
		if w.drawPercent(70) {
			w.loseRoundMessages(d.nodes, 400*time.Millisecond)
		}
		var payments []*payment
		for range count {
			p := d.newValidPayment()
			if w.drawPercent(50) || chain == api.ChainBase { // The history's checker knows no expiry of Base bytes without it.
				p.validUntil = d.getUnixMilli() + transactionLifetime.Milliseconds()
			}
			payments = append(payments, p)
			d.submitPayment(p)
			d.runFor(w.drawDuration(3 * d.latency))
		}
		d.runFor(w.drawDuration(drawItem(w, d.latency, 200*time.Millisecond)))
		for range 1 + w.random.IntN(3) {
			for _, n := range d.nodes {
				if n.rewrite = nil; n.process != nil {
					drawItem(w, n.kill, n.kill, n.kill, n.kill, n.kill, n.cutPower)()
				}
			}
			d.runFor(drawItem(w, time.Second, 29*time.Second, 35*time.Second, 4*time.Minute, 315*time.Second, 10*time.Minute, 25*time.Hour))
			for _, n := range w.listNodes(w.drawOperators(cluster.AllOperators, drawItem(w, 3, 3, 4, 5))) {
				n.start()
			}
			d.runFor(w.drawDuration(drawItem(w, time.Second, 3*time.Second)))
			d.committed.checkImport()
		}
		d.healOperators(cluster.AllOperators)
		d.runFor(w.drawDuration(drawItem(w, time.Second, 15*time.Second)))
		d.endOutage(cluster.AllOperators, start)
		for _, p := range payments {
			d.putPayment(p, nil)
		}
		d.waitForCalls(completionTimeout)
		for _, p := range payments {
			d.require(p.answer != nil && p.answer.Status == api.StatusSigned, "%s has answer %+v", p.requestID, p.answer)
		}
		d.finish()
	})
}

// The switch makes the objection's signature invalid, and the objector stops afterwards.
func TestObjectionToAVoidedPaymentOutlivesASwitch(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		d.beforeRound = func() { d.killRoles(nonSigners) }
		d.addFilter((*sentMessage).isOrdinaryReply)
		d.addFilter(func(m *sentMessage) bool { return isMessage[*peerproto.Objection](m) && m.to == leaderRole })
		p := d.newPayment(d.wallet, history.Request{Payee: d.wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonSignerDisagreement})
		d.submitPayment(p)
		d.waitUntil(history.MaxWait, "the round is void", func() bool { return d.coverage["Void by three"] > 0 })
		d.getNode(firstSigner).denyRule = "deny all"
		d.runFor(history.MaxWait)
		// The others now store the objection, and are asked for no share.
		d.addFilter(isMessage[*peerproto.SignRequest])
		d.startRoles(nonSigners)
		d.runFor(time.Second)
		d.startEpoch("rrrrr")
		d.require(len(d.committed.currentPins) == 1, "the payment has ended before the switch")
		d.killRoles(leaderRole | firstSigner)
		d.runFor(history.MaxWait)
		d.excuseWaits()
		d.pay(p, api.StatusFailed)
		d.finish()
	})
}
