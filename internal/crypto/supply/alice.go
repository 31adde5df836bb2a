package supply

import (
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// maxAliceRuns bounds the unfinished batches for each peer (S8). An honest one has at most maxRuns.
const maxAliceRuns = 2 * maxRuns

// aliceSide is this node's state as Alice for one peer.
type aliceSide struct {
	runs []*aliceRun
	alicePool
}

func newAliceSide() aliceSide {
	return aliceSide{alicePool: alicePool{batches: map[batchID]*aliceBatch{}}}
}

// aliceRun is a batch between steps 2 and 4.
type aliceRun struct {
	label, bobLabel label
	sequence        uint64
	seeds           aliceSeeds
	awaited         contributorNodes
	startTick       uint64
}

// handleRequest is step 2.
func (s *Supplier) handleRequest(from *peer, content body) {
	run := &aliceRun{bobLabel: content.readField(), sequence: content.readSequence(), startTick: s.tickCount}
	//guard:effect S8 TestAbandonedRunDoesNotReplaceItsSuccessor
	from.alice.handleAbort(run.sequence)
	from.alice.stored.reserveSlot(run.sequence)
	//guard:effect S8 TestNodesOfOneOperatorShareTheBoundOnBatches
	s.evictStoredBatches(from)
	contributors := getContributors(s.config.Self, from.node)
	for operator := range contributors.All() {
		node := content.readNode()
		// An operator that received two orders, or Bob's beside a dishonest one, would know all of a.
		//guard:reject S1 TestAliceRequiresThreeOtherOperators
		if node.Operator() != operator || s.findConnectedPeer(node) == nil {
			return
		}
		run.awaited[contributors.Rank(operator)] = node
	}
	//guard:reject S8 TestPeerStateIsBounded
	if len(from.alice.runs) >= maxAliceRuns {
		return
	}
	//guard:effect S3 TestAcknowledgementOfAnEarlierRunDoesNotCount
	run.label = s.config.GenerateSeed()
	//guard:effect S6 TestSeedsAreFresh
	run.seeds = aliceSeeds{a: s.generateSharedSeeds(), z: s.generateSharedSeeds(), t: s.config.GenerateSeed()}
	from.alice.runs = append(from.alice.runs, run)
	for k, node := range run.awaited {
		s.sendMessage(node, kindAliceOrder, run.bobLabel[:], encodeNode(from.node),
			run.seeds.a[k][:], run.seeds.a[(k+1)%contributorCount][:], run.seeds.z[k][:], run.label[:])
	}
}

func (s *Supplier) handleAcknowledgement(from *peer, content body) {
	runLabel, bob := label(content.readField()), s.findConnectedPeer(content.readNode())
	if bob == nil {
		return
	}
	for _, run := range bob.alice.runs {
		// Until all three contributors hold Bob's seeds, he could choose b after seeing Alice's values.
		//guard:require S3 TestAliceWaitsForAllAcknowledgements only=awaited
		//guard:require S3 TestAcknowledgementOfAnEarlierRunDoesNotCount only=runLabel
		if run.label == runLabel && run.awaited.acceptSender(from.node) && run.awaited.isEmpty() {
			s.startProof(bob, run)
		}
	}
}

// startProof is step 4. The job has its own copy of the seeds, because the run may be aborted meanwhile.
func (s *Supplier) startProof(bob *peer, run *aliceRun) {
	seeds, bobLabel := run.seeds, run.bobLabel
	var message []byte
	s.config.Host.StartJob(bob.node, func() {
		var rest []byte
		message, rest = newMessage(kindProof, bobLabel[:], seeds.t[:])
		mu := computeProof((*modq.Vector)(rest[fieldSize:]), &seeds)
		copy(rest, mu[:])
	}, func() {
		defer func() { seeds = aliceSeeds{} }()
		slot := bob.alice.stored.findSlot(run.sequence)
		if slot == nil || !slices.Contains(bob.alice.runs, run) {
			ReleaseMessage(message)
			return
		}
		bob.alice.removeRuns(func(other *aliceRun) bool { return other == run })
		*slot = storedSeeds{seeds: seeds, keyEpoch: s.config.KeyEpoch, isPresent: true}
		s.config.Host.Send(bob.node, message)
	})
}

func (a *aliceSide) removeRuns(isSelected func(*aliceRun) bool) {
	a.runs = slices.DeleteFunc(a.runs, func(run *aliceRun) bool {
		if !isSelected(run) {
			return false
		}
		run.seeds = aliceSeeds{}
		return true
	})
}

// handleAbort erases the runs from sequence on, and the batches that they have become. Bob repeats the sequence
// numbers of the runs that he abandons, so those cannot displace a batch that he holds.
func (a *aliceSide) handleAbort(sequence uint64) {
	a.removeRuns(func(run *aliceRun) bool { return run.sequence >= sequence })
	//guard:effect S8 TestAbandonedBatchesDoNotDisplaceTheCorrelationPool
	a.stored.retainRange(sequenceRange{0, sequence})
}
