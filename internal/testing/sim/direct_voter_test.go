package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/vote"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func TestVoteOutlastsACheckpoint(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(secondNonSigner)
		allowDecision := d.preventDecision()
		p, pin := d.pinPayment()
		d.waitForVotes(pin, secondNonSigner)
		voter, side := d.getNode(secondNonSigner), d.listRoles(allRoles&^secondNonSigner)
		d.connectSides(side)
		d.forceCheckpoint(side, voter)
		d.network.heal()
		d.waitUntil(recoveryTimeout, "the checkpoint is installed", func() bool { return d.hasAlarm(alarm.ReplicaRebuilt, voter) && voter.isTrusted() })
		d.runFor(time.Second) // The monitor would see a signature of the Void.
		votes := must(vote.ListStoredVotes(must(voter.storage.disks[0].Log().Load())))
		d.require(pin.isUndecided() && slices.ContainsFunc(votes, func(stored logformat.Vote) bool { return stored.Round == pin.round }), "the installed log has the votes %v", votes)
		allowDecision()
		d.excuseWaits()
		d.pay(p, api.StatusSigned)
		d.finish()
	})
}

func TestOnlyASiblingHandsOverVotes(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.limitVoters(0)
		allowDecision := d.preventDecision()
		p, pin := d.pinPayment()
		liar := d.getNode(firstNonSigner)
		liar.isDishonest = true
		record := d.inventSum(d.wallet.address.Chain).Append(logformat.Members(1).Append(pin.round.Append([]byte{1})))
		for _, n := range d.listRoles(allRoles &^ firstNonSigner) {
			liar.process.Send(n.id, 0, &peerproto.Heads{Head: peerproto.SignedHead{Operator: liar.id.Operator()}, Votes: record})
		}
		d.runFor(20 * time.Millisecond)
		allowDecision()
		d.excuseWaits()
		d.pay(p, api.StatusSigned)
		d.requireCoverage("Void by four")
		d.finish()
	})
}

// The signature takes three one-way delays, its Record two, and the receipt two.
func TestReceiptOfADirectRoundFollowsItsRecordAtOnce(t *testing.T) {
	runDirect(t, func(d *directScript) {
		p, set, start := d.newValidPayment(), d.findLeader(0).process.set, d.now
		var collected *api.Receipt
		var wait time.Duration
		submitCommand(set, 0, d.signPayment(p), func(outcome ledger.Outcome, err error) {
			mustSucceed(err)
			leaf := receipt.NewSealLeaf(d.businesses[0].name, outcome.Payment)
			d.signatures[p.requestID] = outcome.Payment.Signature
			set.GetShards()[0].CollectReceipt(leaf, func(result *api.Receipt, err error) {
				mustSucceed(err)
				mustSucceed(d.verifyReceipt(0, leaf.Leaf, result))
				collected, wait = result, d.now-start
			})
		})
		d.waitUntil(history.MaxWait, "the receipt has arrived", func() bool { return collected != nil })
		d.require(collected.Level == api.LevelApplied && wait < 10*d.latency, "the receipt has level %s after %v", collected.Level, wait)
		d.pay(p, api.StatusSigned)
		d.finish()
	})
}
