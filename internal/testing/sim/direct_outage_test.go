package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// This file has the flaws of journal/direct-rounds.md that need only crashes, outages and edits.

// Flaw 3. The short outage passes the signing timeout, and the long one also the signers' tolerance of an old evaluation.
func TestPinnedPaymentWithoutVotesOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{35 * time.Second, 10 * time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			runDirectOnBothChains(t, func(d *directScript) {
				d.limitVoters(0)
				p, _ := d.pinPayment()
				d.killAll()
				d.runFor(duration)
				d.startRoles(secondSigner | nonSigners)
				d.runFor(3 * time.Second)
				d.pay(p, api.StatusSigned)
				d.requireCoverage("Void by three", "Seal after a Void by three")
				d.finish()
			})
		})
	}
}

// Flaw 4.
func TestRetryOfAnObjectedPaymentGetsNoDirectRound(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.beforeRound = func() { d.getNode(firstSigner).denyRule = "deny all" }
		allowReplies, allowObjections := d.addFilter(isMessage[*peerproto.SignReply]), d.addFilter(isMessage[*peerproto.Objection])
		p := d.newPayment(d.wallet, history.Request{Payee: d.wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonSignerDisagreement})
		d.submitPayment(p)
		d.waitUntil(time.Second, "the round is void", func() bool { return d.coverage["Void by four"] > 0 })
		// All replicas store the objection, and only the leader has the Abort.
		allowEntries := d.addFilter(func(m *sentMessage) bool { return m.from == leaderRole && isMessage[*peerproto.ReplicaMessage](m) })
		allowObjections()
		d.runFor(130 * time.Millisecond)
		d.killAll()
		allowEntries()
		allowReplies()
		d.runFor(ledger.SigningTimeout * time.Millisecond)
		d.startRoles(followerRoles)
		d.waitUntil(recoveryTimeout, "the evaluation has expired", func() bool { return d.getCommittedPayment(p).Status == api.StatusApproved })
		d.startRoles(leaderRole)
		d.runFor(time.Second)
		d.excuseWaits()
		answer := d.pay(p, api.StatusRefused)
		d.require(answer.Reason.Code == api.ReasonSignerDisagreement && d.coverage["pin"] == 1, "the reason is %+v after %d pins, expected the objection and one pin", answer.Reason, d.coverage["pin"])
		d.finish()
	})
}

// Flaw 5.
func TestVoidedPaymentCountsOnceInTheRate(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.usePolicy(api.WalletPolicy{DailyCap: dailyCap, PaymentsPerMinute: new(uint32(1))})
		d.beforeRound = func() { d.killRoles(firstSigner) }
		d.pay(d.newValidPayment(), api.StatusSigned)
		d.requireCoverage("Void by four")
		d.pay(d.newValidPayment(), api.StatusRefused)
		d.finish()
	})
}

// Flaws 10 and 11. The payment is sealed on the day after its entry.
func TestVoidedPaymentKeepsItsReservationAcrossMidnight(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]role{"Void by four": firstNonSigner, "Void by three": nonSigners} {
		t.Run(name, func(t *testing.T) {
			runDirect(t, func(d *directScript) {
				d.usePolicy(api.WalletPolicy{DailyCap: paymentAmount})
				d.approachMidnight(1200 * time.Millisecond)
				d.limitVoters(0)
				allowDecision, allowRound := d.preventDecision(), d.addFilter((*sentMessage).isOrdinaryReply)
				p, _ := d.pinPayment()
				d.killRoles(stopped)
				d.runFor(1300 * time.Millisecond)
				rival := d.newValidPayment()
				d.putPayment(rival, nil)
				d.runFor(200 * time.Millisecond)
				allowDecision()
				d.waitForCalls(history.MaxWait)
				d.require(rival.answer.Status == api.StatusRefused, "the rival has status %s, expected a refusal", rival.answer.Status)
				allowRound()
				answer := d.pay(p, api.StatusSigned)
				d.require(answer.Day == scriptMidnight.Format(time.DateOnly), "the payment counts on %s, expected the day of its Seal", answer.Day)
				d.requireCoverage(name)
				d.pay(d.newValidPayment(), api.StatusRefused)
				d.finish()
			})
		})
	}
}

// Flaw 20.
func TestLateRecordCountsOnTheDayOfItsAnswer(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.usePolicy(api.WalletPolicy{DailyCap: paymentAmount, PaymentsPerMinute: new(uint32(1))})
		d.approachMidnight(2 * time.Second)
		p, signature := d.returnUnrecordedSignature()
		d.runFor(70 * time.Second)
		d.startRoles(allRoles)
		// The next payment waits at the first leader.
		start := d.getTime()
		next := d.newValidPayment()
		d.putPayment(next, nil)
		d.endOutage(cluster.AllOperators, start)
		d.pay(next, api.StatusSigned)
		d.requireSignature(p, signature)
		d.require(p.answer.Day != next.answer.Day, "both payments count on %s", p.answer.Day)
		d.finish()
	})
}

// Flaw 21.
func TestRotationPassesOnAPinnedAmount(t *testing.T) {
	runDirect(t, func(d *directScript) {
		c := d.credentials
		oldAgent, newAgent := c.agent, newActor(d.source)
		d.usePolicy(api.WalletPolicy{DailyCap: dailyCap, AgentLimits: map[api.Key]api.AgentLimits{oldAgent.key: {TotalCap: new(api.Amount(paymentAmount))}}})
		d.limitVoters(0)
		d.beforeRound = func() { d.killRoles(nonSigners) }
		allowRound := d.addFilter((*sentMessage).isOrdinaryReply)
		p, _ := d.pinPayment()

		rotation := &api.AgentRotation{OldKey: oldAgent.key, NewKey: &newAgent.key, Wallets: []string{d.wallet.name}}
		d.submitChange(c.admin, "POST", d.businesses[0].getPath()+"/agent-rotations", rotation, func(response) {})
		d.runFor(3 * time.Second)
		allowRound()
		d.waitForCalls(history.MaxWait)
		d.waitUntil(history.MaxWait, "the payment has ended", func() bool { return len(d.committed.currentPins) == 0 })

		c.agent = newAgent
		answer := d.submitTo(d.findLeader(0), d.signPayment(d.newValidPayment())).Payment
		d.require(answer != nil && answer.Status == api.StatusRefused && answer.Reason.Code == api.ReasonAgentTotalCapExceeded,
			"the new key's payment has answer %+v, expected %s", answer, api.ReasonAgentTotalCapExceeded)
		c.agent = oldAgent
		d.pay(p, api.StatusSigned)
		d.committed.checkImport()
	})
}

// Flaw 22.
func TestAgentThatExpiresInAnOutageIsRefusedUncounted(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.setAgentLifetime(5 * time.Second)
		for _, n := range d.nodes {
			n.rewrite = dropMessages[*peerproto.SignReply]
		}
		p := d.newValidPayment()
		d.submitPayment(p)
		d.waitUntil(time.Second, "the payment is reserved", func() bool { return len(d.committed.ledger.ListOpenPayments()) > 0 })
		d.runFor(2 * d.latency)
		for _, n := range d.nodes[:3] {
			n.kill()
		}
		d.runFor(6 * time.Second)
		for _, n := range d.nodes {
			n.rewrite = nil
		}
		d.nodes[0].start()
		d.runFor(3 * time.Second)
		answer := d.pay(p, api.StatusRefused)
		d.require(answer.Reason.Code == api.ReasonAgentRevoked && d.coverage["pin"] == 0, "the reason is %+v after %d pins, expected the expiry and no pin", answer.Reason, d.coverage["pin"])
		d.finish()
	})
}

// Flaw 29, with each kind of change that binds only later payments. The final checks include the audit.
func TestVoidedPaymentIsSignedAfterAChangeOfPolicy(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*directScript){
		"freeze":    func(d *directScript) { d.editWallet(d.wallet, func(policy *api.WalletPolicy) { policy.Frozen = true }) },
		"lower cap": func(d *directScript) { d.editWallet(d.wallet, func(policy *api.WalletPolicy) { policy.DailyCap = 1 }) },
		"payee": func(d *directScript) {
			d.editWallet(d.wallet, func(policy *api.WalletPolicy) { policy.Payees = policy.Payees[1:] })
		},
		"expiry": func(d *directScript) { d.setAgentLifetime(time.Second) },
		"suspension": func(d *directScript) {
			d.submit(d.signRestriction(d.businesses[0], []api.Address{{}}, true, api.Hash{}), func(response) {})
		},
		"higher cap that later payments use": func(d *directScript) {
			d.editWallet(d.wallet, func(policy *api.WalletPolicy) { policy.DailyCap = 2 * dailyCap })
			d.waitForCalls(completionTimeout)
			for range capPaymentCount {
				d.pay(d.newValidPayment(), api.StatusSigned)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirect(t, func(d *directScript) {
				d.limitVoters(0)
				var pin *trackedPin
				allowRound := d.addFilter(func(m *sentMessage) bool {
					request, isRequest := m.Message.(*peerproto.SignRequest)
					return isRequest && !request.IsDirect && (pin == nil || request.Index == pin.round.Index)
				})
				p, pin := d.pinPayment()
				d.killRoles(nonSigners)
				d.waitUntil(history.MaxWait, "the round is void", func() bool { return pin.voidSignerCount == 3 })
				edit(d)
				d.waitForCalls(completionTimeout)
				d.runFor(1100 * time.Millisecond)
				allowRound()
				d.excuseWaits()
				d.pay(p, api.StatusSigned)
				d.finish()
			})
		})
	}
}

// After a Void by four, the same freeze refuses the payment.
func TestFreezeBindsAPaymentThatIsVoidByFour(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		allowDecision := d.preventDecision()
		p, _ := d.pinPayment()
		d.editWallet(d.wallet, func(policy *api.WalletPolicy) { policy.Frozen = true })
		d.waitForCalls(history.MaxWait)
		allowDecision()
		d.pay(p, api.StatusRefused)
		d.requireCoverage("Void by four")
		d.finish()
	})
}

// directPhases names the first message of each step. A round with voters takes the steps up to the Record, or else is sealed.
var directPhases = []struct {
	name   string
	voters role
	isDue  func(*sentMessage) bool
}{
	{"request", allRoles, isMessage[*peerproto.SignRequest]},
	{"reply", allRoles, func(m *sentMessage) bool { return m.isDirectReply() && m.from != leaderRole }},
	{"fast share", allRoles, (*sentMessage).isVoteShare},
	{"signature", allRoles, nil},
	{"Seal of the leader's vote", leaderRole | remoteSigners, (*sentMessage).isSealShare},
	{"report of a vote", remoteSigners, isMessage[*peerproto.VoteReport]},
	{"Seal of reports", remoteSigners, (*sentMessage).isSealShare},
	{"Close", 0, func(m *sentMessage) bool {
		request, isRequest := m.Message.(*peerproto.SignRequest)
		return isRequest && !request.IsDirect
	}},
	{"signature of the Void", 0, func(m *sentMessage) bool {
		report, isReport := m.Message.(*peerproto.VoteReport)
		return isReport && report.Applied.Members != 0
	}},
	{"Seal after the Void", 0, (*sentMessage).isSealShare},
}

// The payment takes the whole cap, so it must count exactly once.
func TestDirectRoundSurvivesACrashInEachPhase(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	victims := []struct {
		name string
		role
	}{{"leader", leaderRole}, {"signer", firstSigner}, {"voter", firstNonSigner}, {"leader and signer", leaderRole | secondSigner}, {"signer and voter", firstSigner | secondNonSigner}}
	for i, phase := range directPhases {
		for j, victim := range victims {
			// Base and the race detector get one victim in each phase.
			isSelected := j == i%len(victims)
			if isRaceBuild && !isSelected {
				continue
			}
			t.Run(fmt.Sprint(victim.name, " at ", phase.name), func(t *testing.T) {
				runDirectOnChains(t, isSelected || *runsAllOnBase, func(d *directScript) {
					d.usePolicy(api.WalletPolicy{DailyCap: paymentAmount})
					d.limitVoters(phase.voters)
					hasCrashed := false
					crash := func() {
						for _, n := range d.listRoles(victim.role) {
							// A power loss leaves the connections open.
							[]func(){n.kill, n.cutPower}[(i+j)%2]()
						}
					}
					d.addFilter(func(m *sentMessage) bool {
						if !hasCrashed && phase.isDue != nil && phase.isDue(m) {
							hasCrashed = true
							d.schedule(0, crash)
						}
						return false
					})
					p := d.newValidPayment()
					if phase.isDue == nil {
						for d.submitPayment(p); d.signatures[p.requestID] == nil && d.getTime() < d.scriptStart.Add(time.Second); {
							d.runFor(100 * time.Microsecond)
						}
						hasCrashed = d.signatures[p.requestID] != nil
						crash()
					}
					d.pay(p, api.StatusSigned)
					d.require(hasCrashed, "the round has not reached that phase")
					d.pay(d.newValidPayment(), api.StatusRefused)
					d.finish()
				})
			})
		}
	}
}

func TestDirectRoundTakesThreeOneWayDelaysOrFourOnBase(t *testing.T) {
	runDirectOnBothChains(t, func(d *directScript) {
		d.setLatency(35 * time.Millisecond)
		d.warmUp()
		expected := map[api.Chain]time.Duration{api.ChainSolana: 3, api.ChainBase: 4}[d.wallet.address.Chain]
		for _, stopped := range []role{0, 0, firstNonSigner} {
			if stopped != 0 {
				d.killRoles(stopped)
				d.runFor(time.Second)
			}
			// The network adds up to an eighth to each delay.
			delayCount := d.measureSigning() / d.latency
			d.require(delayCount == expected, "signing took %d one-way delays, expected %d", delayCount, expected)
		}
		d.require(d.coverage["direct Record"] == capPaymentCount, "the log has %d direct Records, expected %d", d.coverage["direct Record"], capPaymentCount)
		d.finish()
	})
}

// The replies arrive before the leader has applied their entry if the disks are slow, and after it if the signers are.
func TestHealthyClusterSealsNoDirectRound(t *testing.T) {
	runDirectOnBothChains(t, func(d *directScript) {
		const paymentCount = 5
		d.usePolicy(api.WalletPolicy{DailyCap: api.Dollar})
		for _, syncDelay := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond} {
			for _, n := range d.nodes {
				n.storage.syncDelay = syncDelay
			}
			clear(d.coverage)
			for range paymentCount {
				d.pay(d.newValidPayment(), api.StatusSigned)
				d.runFor(200 * time.Millisecond)
			}
			d.require(d.coverage["pin"] == paymentCount && d.coverage["direct Seal"]+d.coverage["Close"] == 0, "syncs of %v give %v, expected %d pins, and no Seal or Close", syncDelay, d.coverage, paymentCount)
		}
		d.finish()
	})
}

// Rule 11. After the switch, the signatures of a Void would be of another epoch than the round's seeds.
func TestKeyEpochWaitsForAPin(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		allowDecision := d.preventDecision()
		p, _ := d.pinPayment()
		d.submitProposal(d.draftProposal(d.credentials.manifest, "rrrrr"))
		d.waitUntil(epochTimeout, "the log has the certificate", func() bool { return d.committed.ledger.GetCertifiedManifests().GetNewest().Epoch > 0 })
		d.runFor(time.Second)
		allowDecision()
		d.pay(p, api.StatusSigned)
		d.waitForSwitch(1)
		d.waitForRetirement()
		d.finish()
	})
}
