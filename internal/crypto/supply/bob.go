package supply

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// maxRuns bounds the unfinished batches with one peer, and so the bytes in flight to 2.6 MB.
	maxRuns = 16
	// retryTicks is the pause after a failed run.
	retryTicks = uint64(500 * time.Millisecond / TickInterval)
)

// bobSide is this node's state as Bob for one peer.
type bobSide struct {
	// runs is in order of age, and its sequence numbers start at nextSequence. Runs finish in that order too.
	runs []*bobRun
	bobPool

	contributors contributorNodes
	// hasFailed says that the latest run to end has failed. None starts before retryTick.
	hasFailed bool
	retryTick uint64
	pacer     growthPacer
}

func newBobSide() bobSide { return bobSide{bobPool: bobPool{epochCounts: map[api.KeyEpoch]int{}}} }

// bobRun is a batch between steps 1 and 5.
type bobRun struct {
	label                 label
	sequence              uint64
	contributors, awaited contributorNodes
	hasProof              bool
	startTick             uint64
	// isTimed says that the run started at a tick, so that its duration in ticks is comparable.
	isTimed bool
	// The job that checks the batch takes over seeds and input, and sets result if the check passes.
	seeds  *bobSeeds
	input  *checkInput
	result *bobBatch
}

// chooseContributors keeps the contributors that are still connected, and draws the others at random from
// their operators' nodes. It reports false unless all three other operators have a node (S1).
func (s *Supplier) chooseContributors(p *peer) bool {
	operators := getContributors(p.node, s.config.Self)
	for operator := range operators.All() {
		chosen := &p.bob.contributors[operators.Rank(operator)]
		if s.findConnectedPeer(*chosen) != nil {
			continue
		}
		var candidates []party.NodeID
		for _, other := range s.peers {
			//guard:require S1 TestBobRequiresThreeOtherOperators
			if other.node.Operator() == operator && other.isConnected {
				candidates = append(candidates, other.node)
			}
		}
		if len(candidates) == 0 {
			return false
		}
		random := s.config.GenerateSeed()
		*chosen = candidates[binary.BigEndian.Uint64(random[:])%uint64(len(candidates))]
	}
	return true
}

func (s *Supplier) canStartRun(p *peer) bool {
	return p.isSynchronized && len(p.bob.runs) < maxRuns && s.tickCount >= p.bob.retryTick && s.chooseContributors(p)
}

// startRun is step 1. It requires canStartRun.
func (s *Supplier) startRun(p *peer) *bobRun {
	nodes := p.bob.contributors
	run := &bobRun{
		label: s.config.GenerateSeed(), sequence: p.bob.nextSequence + uint64(len(p.bob.runs)), contributors: nodes, awaited: nodes, startTick: s.tickCount,
		seeds: &bobSeeds{b: s.generateSharedSeeds()}, input: checkInputs.Acquire(),
	}
	p.bob.runs = append(p.bob.runs, run)
	s.sendMessage(p.node, kindRequest, run.label[:], encodeSequence(run.sequence), encodeNode(nodes[0]), encodeNode(nodes[1]), encodeNode(nodes[2]))
	for k, node := range nodes {
		s.sendMessage(node, kindBobOrder, run.label[:], encodeNode(p.node), run.seeds.b[k][:], run.seeds.b[(k+1)%contributorCount][:])
	}
	return run
}

// findRun returns nil if there is no such run, or if p is nil.
func (p *peer) findRun(runLabel label) *bobRun {
	if p != nil {
		if index := slices.IndexFunc(p.bob.runs, func(run *bobRun) bool { return run.label == runLabel }); index >= 0 {
			return p.bob.runs[index]
		}
	}
	return nil
}

func (s *Supplier) handleContribution(from *peer, content body) {
	runLabel, alice := content.readField(), s.findConnectedPeer(content.readNode())
	s.recordArrival(alice, runLabel)
	//guard:require S2 TestBobAcceptsEachMessageOnceFromItsNamedNode only=acceptSender
	if run := alice.findRun(runLabel); run != nil && run.awaited.acceptSender(from.node) {
		for i := range run.input.e {
			run.input.e[i].SetSum(&run.input.e[i], getColumn(content, i))
		}
		s.startCheck(alice, run)
	}
}

func (s *Supplier) handleProof(from *peer, content body) {
	runLabel := content.readField()
	s.recordArrival(from, runLabel)
	//guard:require S2 TestBobAcceptsEachMessageOnceFromItsNamedNode only=hasProof
	if run := from.findRun(runLabel); run != nil && !run.hasProof {
		run.hasProof, run.seeds.t, run.input.mu = true, content.readField(), content.readField()
		run.input.eta = modq.Vector(content)
		s.startCheck(from, run)
	}
}

// startCheck is step 5, once all four messages are present.
func (s *Supplier) startCheck(p *peer, run *bobRun) {
	if !run.hasProof || !run.awaited.isEmpty() {
		return
	}
	batch, input, isValid := &bobBatch{seeds: run.seeds, keyEpoch: s.config.KeyEpoch}, run.input, false
	//guard:effect S5 TestRunAbortedDuringItsJobYieldsNothing
	run.seeds, run.input = nil, nil
	s.config.Host.StartJob(p.node, func() {
		batch.id, batch.e, isValid = deriveBatchID(&batch.seeds.t, run.sequence), productBuffers.Acquire(), verifyProof(input, batch.seeds)
		copy(batch.e[:], input.e[:])
		checkInputs.Release(input)
	}, func() {
		switch {
		//guard:reject S8 TestWrongValueFailsTheCheck
		case !isValid:
			batch.erase()
			s.config.Host.ReportFailedCheck(fmt.Errorf("supply: a batch from node %v and the contributors %v failed its check", p.node, run.contributors))
			s.failRuns(p)
		case slices.Contains(p.bob.runs, run):
			run.result = batch
			s.storeFinishedRuns(p)
		default:
			batch.erase()
		}
	})
}

func (s *Supplier) storeFinishedRuns(p *peer) {
	for b := &p.bob; len(b.runs) > 0 && b.runs[0].result != nil; {
		if run := b.runs[0]; run.isTimed {
			b.pacer.recordRun(run.startTick, s.tickCount)
		}
		s.storeBatch(&b.bobPool, popFirst(&b.runs).result)
		b.hasFailed = false
	}
	s.config.Host.HandleNewCorrelations(p.node)
}

// failRuns abandons all runs with p, because they share their contributors. The retry draws new ones.
func (s *Supplier) failRuns(p *peer) {
	for _, run := range p.bob.runs {
		s.timeout.failedStartTicks[run.label] = run.startTick
	}
	s.sendMessage(p.node, kindAbort, encodeSequence(p.bob.nextSequence))
	p.bob.abortRuns()
	p.bob.contributors, p.bob.hasFailed, p.bob.retryTick = contributorNodes{}, true, s.tickCount+retryTicks
}

func (b *bobSide) abortRuns() {
	for _, run := range b.runs {
		if run.input != nil {
			*run.seeds = bobSeeds{}
			checkInputs.Release(run.input)
		} else if run.result != nil {
			run.result.erase()
		}
	}
	b.runs = nil
}
