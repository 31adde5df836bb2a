package supply

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Bounds for each peer (S8).
const (
	// maxAliceRuns exceeds maxRuns, because Bob may have abandoned runs that have not expired here.
	maxAliceRuns = 2 * maxRuns
	// maxAliceBatches is shared by the nodes of one operator. It leaves room for batches that Bob has dropped.
	maxAliceBatches = maxBatches + maxBatches/2
	// windowSize is how far Alice looks back. Bob uses his batches in order, but sessions start at Alice in
	// another order, and some never do. So she drops a batch once Bob has used one that is this much newer.
	windowSize = 64
)

// aliceSide is this node's state as Alice for one peer.
type aliceSide struct {
	runs []*aliceRun
	// queue holds the batches in the order in which they were finished. It may include erased ones.
	queue        []*aliceBatch
	batches      map[batchID]*aliceBatch
	lastSequence uint64
	// partial is the batch that OT is filling, or nil. otBatchCount counts the batches from OT, including that one.
	partial      *aliceBatch
	otBatchCount int
}

func newAliceSide() aliceSide { return aliceSide{batches: map[batchID]*aliceBatch{}} }

// aliceRun is a batch between steps 2 and 4.
type aliceRun struct {
	label, bobLabel label
	seeds           aliceSeeds
	awaited         contributorNodes
	startTick       uint64
}

// aliceBatch holds seeds until its first use, and items from then on. It has neither once it is erased (S5).
type aliceBatch struct {
	id       batchID
	bobLabel label
	sequence uint64
	seeds    *aliceSeeds
	keyEpoch api.KeyEpoch
	isFromOT bool

	// The first size items exist.
	items           *aliceItems
	isUsed          *[BatchSize]bool
	size, usedCount int
}

// handleRequest is step 2.
func (s *Supplier) handleRequest(from *peer, content body) {
	run := &aliceRun{bobLabel: content.readField(), startTick: s.tickCount}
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
		if !slices.Contains(bob.alice.runs, run) {
			seeds = aliceSeeds{}
			ReleaseMessage(message)
			return
		}
		bob.alice.removeRuns(func(other *aliceRun) bool { return other == run })
		s.storeAliceBatch(bob, &aliceBatch{id: deriveBatchID(&seeds.t), bobLabel: bobLabel, seeds: &seeds, keyEpoch: s.config.KeyEpoch})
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

// handleAbort erases a run that Bob has abandoned, or the batch that it has become, which is among the
// newest. Such batches would otherwise displace the ones that he holds.
func (a *aliceSide) handleAbort(bobLabel label) {
	a.removeRuns(func(run *aliceRun) bool { return run.bobLabel == bobLabel })
	start := max(0, len(a.queue)-maxAliceRuns)
	offset := slices.IndexFunc(a.queue[start:], func(batch *aliceBatch) bool { return batch.bobLabel == bobLabel })
	if offset < 0 {
		return
	}
	index := start + offset
	a.eraseBatch(a.queue[index])
	a.queue = slices.Delete(a.queue, index, index+1)
	// A gap in the sequence would count against windowSize. An erased batch keeps the sequence zero.
	//guard:effect S8 TestAbandonedBatchesDoNotDisplaceTheCorrelationPool
	a.lastSequence--
	for _, batch := range a.queue[index:] {
		batch.sequence = max(batch.sequence, 1) - 1
	}
}

// evictAliceBatches drops batches until getCount totals less than limit over the nodes of bob's operator. Each is the
// oldest of the node with the highest count.
func (s *Supplier) evictAliceBatches(bob *peer, limit int, getCount func(*aliceSide) int) {
	for {
		largest, total := &bob.alice, 0
		for _, p := range s.peers {
			if p.node.Operator() != bob.node.Operator() {
				continue
			}
			if total += getCount(&p.alice); getCount(&p.alice) > getCount(largest) {
				largest = &p.alice
			}
		}
		if total < limit || len(largest.queue) == 0 {
			return
		}
		largest.dropOldestBatch()
	}
}

func (s *Supplier) storeAliceBatch(bob *peer, batch *aliceBatch) {
	//guard:effect S8 TestNodesOfOneOperatorShareTheBoundOnBatches
	s.evictAliceBatches(bob, maxAliceBatches, func(a *aliceSide) int { return len(a.queue) })
	a := &bob.alice
	a.lastSequence++
	batch.sequence = a.lastSequence
	a.queue, a.batches[batch.id] = append(a.queue, batch), batch
}

func (a *aliceSide) dropOldestBatch() { a.eraseBatch(popFirst(&a.queue)) }

func (a *aliceSide) eraseBatch(batch *aliceBatch) {
	delete(a.batches, batch.id)
	if batch.isFromOT {
		a.otBatchCount--
	}
	if batch.seeds != nil {
		*batch.seeds = aliceSeeds{}
	}
	if batch.items != nil {
		aliceBuffers.Release(batch.items)
	}
	//guard:effect S5 TestErasedBatchYieldsNothing
	*batch = aliceBatch{}
}

// TakeAsAlice returns this node's half of the correlation that peer has taken as Bob, at most once.
func (s *Supplier) TakeAsAlice(peer party.NodeID, id ID) (AliceCorrelation, bool) {
	p := s.findConnectedPeer(peer)
	if p == nil {
		return AliceCorrelation{}, false
	}
	a := &p.alice
	key, index := id.split()
	if a.partial != nil && a.partial.id == key {
		return a.partial.takeItem(index)
	}
	batch := a.batches[key]
	if batch == nil {
		return AliceCorrelation{}, false
	}
	//guard:reject S8 TestPeerStateIsBounded
	for a.queue[0].sequence+windowSize <= batch.sequence {
		a.dropOldestBatch()
	}
	correlation, isPresent := batch.takeItem(index)
	if batch.usedCount == BatchSize {
		a.eraseBatch(batch)
	}
	return correlation, isPresent
}

func (b *aliceBatch) takeItem(index int) (correlation AliceCorrelation, isPresent bool) {
	if seeds := b.seeds; seeds != nil {
		//guard:effect S4 TestEachEndUsesACorrelationOnce
		b.seeds = nil
		b.items, b.isUsed, b.size = expandAsAlice(seeds), new([BatchSize]bool), BatchSize
		*seeds = aliceSeeds{}
	}
	//guard:reject S5 TestAliceRefusesAnItemThatOTHasNotDelivered only=size
	//guard:reject S4 TestEachEndUsesACorrelationOnce only=isUsed
	if index >= b.size || b.isUsed[index] {
		return correlation, false
	}
	b.isUsed[index] = true
	b.usedCount++
	correlation.KeyEpoch = b.keyEpoch
	for i := range InputCount {
		correlation.A[i], correlation.C[i] = takeElement(&b.items.a[i], index), takeElement(&b.items.c[i], index)
	}
	return correlation, true
}

// popFirst removes the first item of a queue that is not empty.
func popFirst[Item any](queue *[]*Item) *Item {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}
