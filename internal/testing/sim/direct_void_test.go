package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// This file has the flaws of journal/direct-rounds.md in an honest leader's choice between a Seal and a Void.

// rebuildRoles gives the nodes of lost an empty disk.
func (d *directScript) rebuildRoles(lost role) {
	for _, n := range d.listRoles(lost) {
		d.monitor.damaged = d.monitor.damaged.With(n.id.Operator())
		wipeNodes(n)
		n.start()
	}
}

// waitForLearners returns once the nodes of learners have applied pin.
func (d *directScript) waitForLearners(pin *trackedPin, learners role) {
	d.waitUntil(recoveryTimeout, "the learners have applied the pin", func() bool {
		return !slices.ContainsFunc(d.listRoles(learners), func(n *node) bool { return n.getStatus(0).Applied < pin.closeIndex || pin.closeIndex == 0 })
	})
	d.runFor(500 * time.Millisecond)
}

// Flaw 6. After an early promotion, only two of the three remaining voters could sign the Void.
func TestPromotionWaitsForTheVoid(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		allowDecision := d.preventDecision()
		p, pin := d.pinPayment()
		d.rebuildRoles(firstNonSigner)
		d.waitForLearners(pin, firstNonSigner)
		d.killRoles(secondNonSigner)
		learner := d.getNode(firstNonSigner)
		d.require(!learner.getStatus(0).IsVoter, "early promotion: the learner is a voter")
		allowDecision()
		start := d.now
		d.waitUntil(history.MaxWait, "the learner is promoted", func() bool { return learner.isTrusted() })
		d.killRoles(secondSigner)
		d.pay(p, api.StatusSigned)
		d.require(d.now-start <= history.MaxWait, "the signature took %v", d.now-start)
		d.requireCoverage("Void by three")
		d.finish()
	})
}

// Flaw 19.
func TestLearnersBlockNoVoid(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		allowForkChecks := d.addFilter(isMessage[*peerproto.Heads])
		d.addFilter(func(m *sentMessage) bool {
			report, isReport := m.Message.(*peerproto.VoteReport)
			d.require(!isReport || report.Query == 0 || m.from&nonSigners == 0 || d.coverage["Void by three"] > 0, "a learner has answered a query")
			return false
		})
		p, pin := d.pinPayment()
		d.rebuildRoles(nonSigners)
		d.waitForLearners(pin, nonSigners)
		d.require(pin.isUndecided(), "the round was decided without a fork check")
		allowForkChecks()
		d.pay(p, api.StatusSigned)
		d.requireCoverage("Void by three")
		d.waitUntil(recoveryTimeout, "both learners are promoted", func() bool { return d.listCaughtUp(cluster.AllOperators) == cluster.AllOperators })
		d.finish()
	})
}

// inventSum returns a sum of the right form for a payment on chain.
func (w *world) inventSum(chain api.Chain) logformat.Sum {
	sum := logformat.Sum{R: make([]byte, map[scheme.ID]int{scheme.FROST: 32, scheme.ECDSA: 65}[scheme.GetByChain(chain)])}
	must(w.source.Read(sum.R))
	must(w.source.Read(sum.Masked[1:31]))
	return sum
}

// claimVote makes a report name sums for the first member. With one it is the sender's vote, and with two they are heard ones.
func claimVote(sums ...logformat.Sum) func(*peerproto.VoteReport) {
	return func(report *peerproto.VoteReport) {
		if report.Sums, report.MayHaveVoted = []logformat.MemberSums{{Sums: sums}}, 0; len(sums) == 1 {
			report.MayHaveVoted = 1
		}
	}
}

// Flaws 7 and 24.
func TestInventedSumIsNotSealed(t *testing.T) {
	t.Parallel()
	for name, sumCount := range map[string]int{"own": 1, "heard from two others": 2} {
		t.Run(name, func(t *testing.T) {
			runDirect(t, func(d *directScript) {
				chain := d.wallet.address.Chain
				d.limitVoters(0)
				d.beforeRound = func() { d.killRoles(secondNonSigner) }
				d.falsifyReports(firstNonSigner, claimVote([]logformat.Sum{d.inventSum(chain), d.inventSum(chain)}[:sumCount]...))
				d.pay(d.newValidPayment(), api.StatusSigned)
				d.requireCoverage("false report", "Void by three")
				d.finish()
			})
		})
	}
}

// Flaw 23. The next leader can open only what the Seal has.
func TestSealOfTwoReportsHasTheHonestSum(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]role{"liar first": firstNonSigner, "liar last": secondNonSigner} {
		t.Run(name, func(t *testing.T) {
			runDirectOnBothChains(t, func(d *directScript) {
				voter := nonSigners &^ liar
				d.limitVoters(voter)
				d.falsifyReports(liar, claimVote(d.inventSum(d.wallet.address.Chain)))
				allowOpening := d.addFilter((*sentMessage).isSealShare)
				p, _ := d.pinPayment()
				d.waitUntil(history.MaxWait, "the round is sealed", func() bool { return d.coverage["direct Seal"] > 0 })
				d.killRoles(leaderRole | voter)
				allowOpening()
				d.pay(p, api.StatusSigned)
				d.requireCoverage("direct Seal of several sums")
				d.finish()
			})
		})
	}
}

// Flaw 17.
func TestHeardSumsReachTheLeader(t *testing.T) {
	runDirect(t, func(d *directScript) {
		var deliveries []func()
		d.addFilter(func(m *sentMessage) bool {
			if m.isDirectReply() && m.to&nonSigners != 0 {
				deliveries = append(deliveries, m.deliver)
			}
			return m.isDirectReply()
		})
		// The voters get the pin, and nothing after it.
		d.addFilter(func(m *sentMessage) bool {
			if m.to&nonSigners == 0 || !isMessage[*peerproto.ReplicaMessage](m) || len(d.committed.currentPins) == 0 {
				return false
			}
			return d.getNode(m.to).getStatus(0).Applied >= d.committed.currentPins[0].round.Index
		})
		allowForkChecks := d.addFilter(isMessage[*peerproto.Heads])
		p, pin := d.pinPayment()
		d.waitUntil(time.Second, "all signers have replied", func() bool { return len(deliveries) == 2*cluster.Threshold })
		for _, n := range d.listRoles(nonSigners) {
			n.storage.stalledUntil = d.now + 2*history.MaxWait
		}
		for _, deliver := range deliveries {
			deliver()
		}
		d.runFor(2 * d.latency)
		d.network.partition(d.listRoles(leaderRole), d.listRoles(nonSigners))
		allowForkChecks()
		d.pay(p, api.StatusSigned)
		d.require(pin.voidSignerCount == 0 && pin.releasers == 0, "the round has a Void of %d signatures, and fast shares of %s", pin.voidSignerCount, formatOperators(pin.releasers))
		d.requireCoverage("direct Seal")
		d.finish()
	})
}

// Flaw 13.
func TestSignerOfTheSecondRoundHoldsItsObjectionBack(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(followerRoles)
		allowDecision := d.preventDecision()
		d.addFilter(func(m *sentMessage) bool {
			switch message := m.Message.(type) {
			case *peerproto.SignRequest:
				if !message.IsDirect {
					d.getNode(m.to).denyRule = "deny all"
					d.coverage["second round"]++
				}
			case *peerproto.SignReply:
				d.require(message.Members[0].Verdict != peerproto.VerdictObject, "a signer has objected while the round was undecided")
			case *peerproto.Objection:
				d.fail("a signer has objected while the round was undecided")
			}
			return m.isVoteShare()
		})
		p, _ := d.pinPayment()
		d.runFor(500 * time.Millisecond)
		allowDecision()
		d.pay(p, api.StatusSigned)
		d.requireCoverage("second round", "direct Seal")
		d.finish()
	})
}

// Flaw 25.
func TestUnnamedOperatorCannotFailAVoidedPayment(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		// The leader names no signer with a wrong clock.
		objector := d.nodes[4]
		objector.clockOffset = time.Hour
		d.runFor(time.Second)
		d.falsifyReports(secondNonSigner, func(*peerproto.VoteReport) {})
		d.beforeRound = func() { d.killRoles(firstNonSigner) }
		allowRound := d.addFilter((*sentMessage).isOrdinaryReply)
		p := d.newValidPayment()
		d.submitPayment(p)
		d.waitUntil(history.MaxWait, "the round is void", func() bool { return d.coverage["Void by three"] > 0 })
		pin := d.committed.currentPins[0]
		d.require(!pin.namedSigners.Contains(objector.id.Operator()), "a Close has named the objector")

		operator, digest := objector.id.Operator(), d.committed.ledger.ComputeObjectionDigest(d.committed.ledger.GetOpenPayment(pin.payment))
		objection := &peerproto.Objection{Index: pin.round.Index, Abort: logformat.Abort{
			Payment: pin.payment, Digest: digest, Objector: operator,
			Signature: logformat.SignObjection(d.credentials.manifest, d.credentials.secrets[operator-1].Identity, digest, ""),
		}}
		for _, n := range d.listRoles(leaderRole | remoteSigners) {
			objector.process.Send(n.id, 0, objection)
		}
		d.runFor(4 * d.latency)
		allowRound()
		d.pay(p, api.StatusSigned)
		d.finish()
	})
}

// Flaw 8.
func TestPinnedPaymentHasNoReceipt(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.beforeRound = func() { d.getNode(firstSigner).denyRule = "deny all" }
		allowDecision := d.preventDecision()
		p := d.newPayment(d.wallet, history.Request{Payee: d.wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonSignerDisagreement})
		d.submitPayment(p)
		d.waitUntil(time.Second, "the payment is pinned", func() bool { return len(d.committed.currentPins) > 0 })
		business := d.businesses[0].name
		seal := receipt.NewSealLeaf(business, d.committed.ledger.GetOpenPayment(d.committed.currentPins[0].payment).Pin.DescribeSigned(nil))
		d.require(!d.canProve(seal), "early receipt: the pinned payment has that of a seal")
		allowDecision()
		d.excuseWaits()
		refusal := receipt.NewRefusalLeaf(business, d.pay(p, api.StatusRefused))
		d.require(d.canProve(refusal) && !d.canProve(seal), "expected a receipt of the refusal, and none of a seal")
		d.requireCoverage("Void by four")
		d.finish()
	})
}

// An objection ends in no signature whatever the Void, and only a Void by three counts the amount.
func TestObjectionToADirectRoundGivesNoSignature(t *testing.T) {
	t.Parallel()
	for stopped, expected := range map[role]api.Status{firstNonSigner: api.StatusRefused, nonSigners: api.StatusFailed} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			runDirectOnBothChains(t, func(d *directScript) {
				d.beforeRound = func() {
					d.getNode(firstSigner).denyRule = "deny all"
					d.killRoles(stopped)
				}
				d.pay(d.newPayment(d.wallet, history.Request{Payee: d.wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonSignerDisagreement}), expected)
				d.finish()
			})
		})
	}
}

// A signer gives the leader alone a wrong share, so the Seal opens only with a sum that a signed mask share names.
func TestReadShowsASignatureThatAVoteHasOpened(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.addFilter(func(m *sentMessage) bool {
			if m.isDirectReply() && m.from == firstSigner && m.to == leaderRole {
				d.getNode(firstSigner).isDishonest = true
				corruptScalar(&m.Message.(*peerproto.SignReply).Members[0].Masked)
			}
			return false
		})
		p := d.newValidPayment()
		d.pay(p, api.StatusSigned)
		d.requireCoverage("direct Seal")
		d.require(len(d.committed.currentPins) == 1, "the Record precedes the read")
		if err := d.checkSignatureIsStored(p); err != nil {
			d.fail("%v", err)
		}
		d.finish()
	})
}
