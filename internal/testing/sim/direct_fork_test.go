package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// This file forks the log while a direct round is open.

// forkAfterPin appends one entry, which is a Close on the first side. On the others it is a Record if the round has opened and
// hasRecord is set, and otherwise empty.
func (e *equivocator) forkAfterPin(pin *trackedPin, hasRecord bool) {
	e.process.rewrite = e.rewritePacket
	e.proposeToEach(func(side *forkSide) []byte {
		if side == e.sides[0] {
			return logformat.AppendCloseRound(nil, logformat.CloseRound{Round: pin.round, Members: pin.getMembers()})
		}
		if signature := e.openByVotes(pin, e.findSum(pin.roundMember)); signature != nil && hasRecord {
			e.coverage["one side has the Record"]++
			return logformat.AppendRecordBlock(nil, logformat.RecordBlock{{Payment: pin.payment, Signature: signature}})
		}
		return nil
	})
	e.advance()
}

// Flaw 16. Operator 4 deletes its vote with the Record, and operator 5 must still count it.
func TestVoterWithTheRecordBlocksAVoidOnAnotherFork(t *testing.T) {
	requireDirectRounds(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := &forkScenario{scenario: newScenario(w), dishonestOperators: cluster.NewOperatorSet(1, 2), honestOperators: rogueSigners}
		r := s.startWithholdingRogue(2).rogue
		pin := r.pinPayment(cluster.NewOperatorSet(3, 4))
		e := r.startEquivocating(s)
		e.sideOf = map[cluster.NodeID]*forkSide{s.nodes[2].id: e.sides[0], s.nodes[3].id: e.sides[1], s.nodes[4].id: e.sides[0]}
		// Operator 5 gets its Close once operator 4 has deleted the vote.
		s.network.impair(s.nodes[:1], s.nodes[4:], impairment{delay: stepDuration})
		e.forkAfterPin(pin, true)
		s.runFor(2 * time.Second)
		s.requireCoverage("one side has the Record")
		s.require(len(s.nodes[3].readDurableLog(0).votes) == 0 || s.hasAlarm(alarm.ReplicaHalted, s.nodes[3]), "operator 4 still has its vote")
		signatures := r.buildVoid(pin, logformat.VoidApplied).Signatures
		s.require(signatures[4].Level == logformat.VoidApplied && !r.canVoid(pin), "second signature: the Void has the signatures %+v, expected only an applied one of operator 5", signatures)
	})
}

// Flaw 15. A voter applies the Record and crashes. Unless that commit index is durable, copies of the dishonest nodes replace the
// entry by a Close.
func TestVoteOutlastsARecordWithoutADurableCommitIndex(t *testing.T) {
	runDirect(t, func(d *directScript) {
		p := d.newValidPayment()
		d.submitPayment(p)
		d.waitUntil(time.Second, "the leader has returned a signature", func() bool { return d.signatures[p.requestID] != nil })
		pin, voter := d.committed.findPin(p.wallet.name, p.requestID), d.getNode(firstNonSigner)
		dishonest, common := d.listRoles(leaderRole|firstSigner), d.getNode(leaderRole).getStatus(0)
		d.require(pin.isUndecided() && common.LastIndex == pin.round.Index, "the Record precedes the script")
		d.waitForVotes(pin, allRoles)
		copies := d.cloneNodes(dishonest)
		for _, n := range copies {
			n.kill()
			forged := disk.Entry{Index: common.LastIndex + 1, Term: common.Term + 100}
			write := disk.LogWrite{Entries: []disk.Entry{forged}, HardState: disk.HardState{Term: forged.Term, Commit: common.Commit}}
			for _, stored := range must(n.storage.disks[0].Log().Load()).Votes {
				write.Votes = append(write.Votes, disk.VoteRecord{Key: stored.Key})
			}
			appendDurably(n.storage.disks[0], write)
			n.rewrite = func(sent *packet) []*packet { return d.filterPacket(n, sent) }
		}

		for deadline := d.now + time.Second; voter.getStatus(0).Applied <= pin.round.Index; d.runFor(50 * time.Microsecond) {
			d.require(d.now < deadline, "the voter has not applied the Record")
		}
		// The crash follows the first sync that deletes the vote, or else loses all writes since the apply.
		image := voter.storage.disks.clone()
		d.waitUntil(recoveryTimeout, "the voter has deleted its vote", func() bool {
			d.putPayment(d.newOverLimitPayment(), nil) // A later write carries the deletion.
			return len(voter.readDurableLog(0).votes) == 0
		})
		d.require(voter.readDurableLog(0).commitIndex > pin.round.Index, "deleted vote: the durable commit index does not cover the Record")
		d.killAll()
		d.monitor.references, voter.storage.disks = nil, image
		d.require(voter.readDurableLog(0).commitIndex == pin.round.Index, "the commit index was durable at the apply")

		d.addFilter(func(m *sentMessage) bool {
			if report, isReport := m.Message.(*peerproto.VoteReport); isReport && m.from == firstNonSigner && report.Round == pin.round {
				d.require(report.Applied.Members|report.Cleared.Members == 0, "second signature: the voter has signed the Void")
				if len(report.Sums) > 0 && report.Sums[0].Sums[0].Equal(pin.votes[voter.id.Operator()-1]) {
					d.coverage["the voter reported its sum"]++
				}
			}
			return false
		})
		for _, n := range append(copies, voter) {
			n.start()
		}
		d.waitUntil(recoveryTimeout, "the voter has reported its sum", func() bool { return d.coverage["the voter reported its sum"] > 0 })
	})
}

// runForkedRound lets the replies of a round arrive before and after a fork, of which one side closes it.
func runForkedRound(s *forkScenario) {
	if s.hasBaseWallets { // A rogue has only rounds of FROST.
		s.wallet = s.addWallet(dailyCap)
		s.wallets = s.wallets[1:]
	}
	r := s.startWithholdingRogue(s.dishonestOperators.Len()).rogue
	pin := r.pinPayment(s.drawOperators(s.honestOperators, s.random.IntN(s.honestOperators.Len())))
	e := r.startEquivocating(s)
	s.impairHonestLinks()
	maxDelay := drawItem(s.world, 0, 100*time.Millisecond, 600*time.Millisecond)
	for _, n := range s.listNodes(s.honestOperators) {
		s.network.impair([]*node{e.process.node}, []*node{n}, impairment{delay: s.drawDuration(min(maxDelay, 100*time.Millisecond))})
	}
	s.runFor(time.Second)
	for _, deliver := range r.heldReplies {
		s.schedule(s.drawDuration(maxDelay), deliver)
	}
	s.schedule(s.drawDuration(time.Second), s.drainLargeOperators)
	s.runFor(s.drawDuration(maxDelay))
	e.forkAfterPin(pin, s.drawPercent(50))
	if restarted := drawItem(s.world, s.listNodes(s.honestOperators)...); s.dishonestOperators.Len() == 1 && s.drawPercent(50) {
		s.runFor(s.drawDuration(maxDelay))
		restarted.kill()
		restarted.start()
	}
	s.runFor(3 * time.Second)

	isOpened, isVoid := r.openByVotes(pin, r.findSum(pin.roundMember)) != nil, r.canVoid(pin)
	s.require(!isOpened || !isVoid, "second signature: the round has opened, and the Void has the signatures %+v", r.buildVoid(pin, logformat.VoidApplied).Signatures)
	hasHonestSigner := slices.ContainsFunc(s.listNodes(s.honestOperators), func(n *node) bool {
		return r.buildVoid(pin, logformat.VoidApplied).Signatures[n.id.Operator()-1].Level != logformat.VoidUnsigned
	})
	for name, isReached := range map[string]bool{"the round opened": isOpened, "the round could be voided": isVoid, "it opened beside a signature of its Void": isOpened && hasHonestSigner} {
		if isReached {
			s.coverage[name]++
		}
	}
}

// To reproduce a failure: go test ./internal/testing/sim -run TestForkedRound -first-seed N -fork-seeds 1 -log
func TestForkedRoundOpensOrIsVoid(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireDirectRounds(t)
	runForkSeeds(t, runForkedRound, "the round opened", "the round could be voided", "it opened beside a signature of its Void", "one side has the Record")
}
