package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// twins is an attack in which each dishonest operator runs one copy of its node for each side. The copies
// run the production code and know nothing of each other, so they vote twice in a term, acknowledge
// conflicting entries, and replace entries that another copy has committed.
type twins struct {
	*forkScenario
	sides  [][]*node
	sideOf map[cluster.NodeID]int

	signatures map[string][]byte
	// isFrozen says that an admin has a receipt for the wallet's freeze.
	isFrozen bool
	// leaders holds the first leader that was seen in each term.
	leaders map[uint64]*node
}

// assignSides connects each copy to some honest nodes. Those stay connected to each other, but lose Raft's
// messages between the sides, or else one side's election would end the other.
func (a *twins) assignSides() {
	for i, operator := range a.shuffleHonestOperators() {
		for _, n := range a.listNodes(cluster.NewOperatorSet(operator)) {
			a.sideOf[n.id] = i % len(a.sides)
			if n.id.Number() == 2 {
				a.sideOf[n.id] = a.random.IntN(len(a.sides))
			}
			for side, copies := range a.sides {
				link := impairment{isCut: side != a.sideOf[n.id]}
				a.network.impair(copies, []*node{n}, link)
				a.network.impair([]*node{n}, copies, link)
			}
			n.rewrite = func(sent *packet) []*packet {
				if side, isHonest := a.sideOf[sent.to]; isHonest && side != a.sideOf[n.id] {
					return dropMessages[*peerproto.ReplicaMessage](sent)
				}
				return []*packet{sent}
			}
		}
	}
}

// sendPayment submits p to one leader, and checks the answer against all earlier ones.
func (a *twins) sendPayment(leader *node, p *payment) {
	wasFrozen := a.isFrozen
	submitCommand(leader.process.set, 0, a.signPayment(p), func(outcome ledger.Outcome, _ error) {
		// One side can apply the other's record of an opening, and then holds bytes that are no signature.
		if outcome.Verifier != nil {
			outcome.Payment, _ = outcome.Verifier.Verify(outcome.Payment)
		}
		if outcome.Payment == nil || outcome.Payment.Status != api.StatusSigned {
			return
		}
		earlier := a.signatures[p.requestID]
		a.signatures[p.requestID] = outcome.Payment.Signature
		a.require(earlier == nil || bytes.Equal(earlier, outcome.Payment.Signature), "request %s has two signatures", p.requestID)
		a.require(earlier != nil || !wasFrozen || p == a.payments[0], "request %s was signed after an acknowledged freeze", p.requestID)
		a.require(len(a.signatures) <= capPaymentCount, "%d payments were signed, and the cap allows %d", len(a.signatures), capPaymentCount)
	})
}

// sendRequests sends each leader a freeze, or the run's first payment and enough new ones to reach the cap.
func (a *twins) sendRequests() {
	for _, n := range a.nodes {
		switch {
		case !n.getStatus(0).IsLeader:
		case a.drawPercent(15):
			freeze := a.signRequest(a.credentials.admin, "POST", a.wallet.getPath()+"/freeze", nil)
			a.submitWithReceipt(n.process.set, freeze, func(outcome ledger.Outcome, _ error) {
				a.isFrozen = a.isFrozen || outcome.WalletPolicy != nil
			})
		default:
			a.sendPayment(n, a.payments[0])
			for range capPaymentCount - 1 {
				a.sendPayment(n, a.newValidPayment())
			}
		}
	}
}

// runObserving runs the world, and notes whether the copies have voted twice in a term.
func (a *twins) runObserving(duration time.Duration) {
	for end := a.now + duration; a.now < end; a.runFor(min(end-a.now, 50*time.Millisecond)) {
		for _, n := range a.nodes {
			status := n.getStatus(0)
			if status.IsLeader && a.leaders[status.Term] == nil {
				a.leaders[status.Term] = n
			} else if status.IsLeader && a.leaders[status.Term].id != n.id {
				a.coverage["two nodes led one term"] = 1
			}
		}
	}
}

func newTwins(s *forkScenario) *twins {
	return &twins{forkScenario: s, sideOf: map[cluster.NodeID]int{}, signatures: map[string][]byte{}, leaders: map[uint64]*node{}}
}

func runTwins(s *forkScenario) { newTwins(s).runAttack() }

func (a *twins) runAttack() {
	s := a.forkScenario
	s.monitor.references = nil
	s.newValidPayment()
	originals := s.listNodes(s.dishonestOperators)
	for range drawItem(s.world, 2, 1+len(originals)) {
		a.sides = append(a.sides, s.cloneNodes(originals))
	}
	for _, n := range originals {
		n.kill()
	}
	s.network.partition(a.sides...)
	s.impairHonestLinks()
	s.schedule(s.drawDuration(4*time.Second), s.drainLargeOperators)
	for range 3 {
		a.assignSides()
		a.runObserving(1500*time.Millisecond + s.drawDuration(time.Second))
		a.sendRequests()
		// A short wait changes the sides while seals are stored and not yet applied everywhere.
		a.runObserving(drawItem(s.world, s.drawDuration(60*time.Millisecond), 1500*time.Millisecond))
	}
	a.runObserving(time.Second)
	if len(a.signatures) > 0 && s.hasAlarm(alarm.ReplicaHalted, s.nodes...) {
		s.coverage["one side of a fork signed"]++
	}
}

// To reproduce a failure: go test ./internal/testing/sim -run TestTwinNodes -first-seed N -fork-seeds 1 -log
func TestTwinNodesKeepCapsSignaturesAndFreezes(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForkSeeds(t, runTwins, "two nodes led one term", "one side of a fork signed")
}

// swapSuffix lets victims store the entry that useFirstSide causes first, and hides its commit from them. New
// copies of the dishonest nodes, with a forged entry of a later term, then replace it. It returns the second side.
func (s *forkScenario) swapSuffix(victims []*node, useFirstSide func(side []*node)) []*node {
	dishonest := s.listNodes(s.dishonestOperators)
	firstSide := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(victims, n) })
	s.forceLeader(s.nodes, func() bool { return s.nodes[0].getStatus(0).IsLeader })
	s.runFor(time.Second)
	s.monitor.references = nil
	common, copies := s.nodes[0].getStatus(0), s.cloneNodes(dishonest)
	for _, n := range copies {
		n.kill()
		forged := disk.Entry{Index: common.LastIndex + 1, Term: common.Term + 100}
		appendDurably(n.storage.disks[0], disk.LogWrite{Entries: []disk.Entry{forged}, HardState: disk.HardState{Term: forged.Term, Commit: common.Commit}})
	}
	isVictim := func(id cluster.NodeID) bool {
		return slices.ContainsFunc(victims, func(n *node) bool { return n.id == id })
	}
	for _, n := range slices.Concat(firstSide, victims) {
		n.rewrite = func(sent *packet) []*packet {
			isToCopy := copies[0].process != nil && s.dishonestOperators.Contains(sent.to.Operator())
			mayRevealCommit := isVictim(sent.to) && n != s.nodes[0] // Followers send each other their acknowledgements.
			if mayRevealCommit || isVictim(n.id) != isVictim(sent.to) && !isToCopy && victims[0].getStatus(0).LastIndex > common.LastIndex {
				return dropMessages[*peerproto.ReplicaMessage](sent)
			}
			return []*packet{sent}
		}
	}
	useFirstSide(firstSide)
	readSuffix := func() []byte {
		return readEntries(victims[0].storage.disks[0].Log(), common.LastIndex, common.LastIndex+1)[0].Data
	}
	s.require(len(readSuffix()) > 0 && victims[0].getStatus(0).Applied == common.Applied, "the victim does not hold an unapplied suffix")

	for i, n := range dishonest {
		n.kill()
		copies[i].start()
	}
	s.network.partition(copies, firstSide)
	s.waitUntil(recoveryTimeout, "the suffix is replaced", func() bool { return len(readSuffix()) == 0 })
	return slices.Concat(copies, victims)
}

// A leader replaces entries that it has committed elsewhere, to spend a cap again or to undo a freeze.
func TestSwappedSuffixOpensNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, useFirstSide := range map[string]func(s *forkScenario, side []*node){
		"cap": func(s *forkScenario, side []*node) {
			s.require(s.spendWithin(side, 4*time.Second) == dailyCap, "the first side did not spend the cap")
		},
		"freeze": func(s *forkScenario, side []*node) {
			isFrozen, freeze := false, s.signRequest(s.credentials.admin, "POST", s.wallet.getPath()+"/freeze", nil)
			s.submitWithReceipt(side[0].process.set, freeze, func(outcome ledger.Outcome, _ error) { isFrozen = outcome.WalletPolicy != nil })
			s.waitUntil(time.Second, "the freeze has a receipt", func() bool { return isFrozen })
		},
	} {
		// These seeds give Solana and then Base, each with one and with two dishonest operators.
		for _, seed := range []uint64{2, 1, 30, 15}[:limitUnderRace(4)] {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				runScenario(t, seed, func(w *world) {
					s := newForkScenario(w, seed)
					secondSide := s.swapSuffix(slices.Clone(s.nodes[3:5]), func(side []*node) { useFirstSide(s, side) })
					s.require(s.spend(secondSide)+s.spendWithin(secondSide, 4*time.Second) == 0, "the second side signed")
					// A head conflicts with a log only once that has reached its index. Each call of spend adds an entry.
					for range s.nodes[2].getStatus(0).Applied - min(s.nodes[2].getStatus(0).Applied, s.nodes[3].getStatus(0).Applied) {
						s.require(s.spend(secondSide) == 0, "the second side signed once its log had grown")
					}
					s.require(s.hasAlarm(alarm.ReplicaHalted, secondSide...), "no replica of the second side is blocked")
				})
			})
		}
	}
}
