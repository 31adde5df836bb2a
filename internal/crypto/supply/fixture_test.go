package supply

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply/supplytest"
)

func getNode(operator party.Operator) party.NodeID { return party.NewNodeID(operator, 1) }

// In most tests only one pair makes batches, with the contributors 3.1, 4.1 and 5.1.
var aliceID, bobID = getNode(1), getNode(2)

type envelope struct {
	from, to party.NodeID
	data     []byte
}

func (e envelope) getKind() messageKind { return messageKind(e.data[1]) }

// network delivers messages in the order in which they were sent, and runs jobs in a seeded random order.
type network struct {
	testing.TB
	random   *rand.ChaCha8
	capacity int
	ids      []party.NodeID
	nodes    map[party.NodeID]*Supplier
	// disks outlast the restarts of their nodes.
	disks    map[party.NodeID]*supplytest.Disk
	inFlight []envelope
	// sent holds a copy of every message, if isRecording.
	sent         []envelope
	isRecording  bool
	jobs         []func()
	failedChecks []error
	// intercept may edit a message before its delivery, or drop it by returning false.
	intercept func(envelope) bool
}

type testHost struct {
	*network
	self party.NodeID
}

func (h testHost) Send(to party.NodeID, message []byte) {
	h.inFlight = append(h.inFlight, envelope{h.self, to, message})
	if h.isRecording {
		h.sent = append(h.sent, envelope{h.self, to, slices.Clone(message)})
	}
}

func (h testHost) StartJob(_ party.NodeID, run, complete func()) {
	h.jobs = append(h.jobs, func() {
		run()
		complete()
	})
}

func (testHost) HandleNewCorrelations(party.NodeID) {}

func (h testHost) ReportFailedCheck(err error) { h.failedChecks = append(h.failedChecks, err) }

// newNetwork connects node 1 of each operator and the extra nodes. Each has room for capacity batches, and
// orders none before its first tick.
func newNetwork(t testing.TB, capacity int, extraNodes ...party.NodeID) *network {
	n := &network{TB: t, random: rand.NewChaCha8([32]byte{}), capacity: capacity, ids: extraNodes, nodes: map[party.NodeID]*Supplier{}}
	for operator := range party.AllOperators.All() {
		n.ids = append(n.ids, getNode(operator))
	}
	for _, id := range n.ids {
		n.restartNode(id)
		n.runUntilIdle()
	}
	n.isRecording = capacity == 0
	return n
}

func (n *network) generateSeed() (value [32]byte) {
	_, _ = n.random.Read(value[:])
	return value
}

func (n *network) forEachPeer(id party.NodeID, visit func(own *Supplier, peer party.NodeID)) {
	for _, other := range n.ids {
		if other.Operator() != id.Operator() && n.nodes[other] != nil {
			visit(n.nodes[id], other)
			visit(n.nodes[other], id)
		}
	}
}

func (n *network) disconnectNode(id party.NodeID) {
	n.inFlight = slices.DeleteFunc(n.inFlight, func(e envelope) bool { return e.from == id || e.to == id })
	n.forEachPeer(id, (*Supplier).Disconnect)
}

func (n *network) reconnectNode(id party.NodeID) {
	n.disconnectNode(id)
	n.forEachPeer(id, (*Supplier).Connect)
}

func (n *network) restartNode(id party.NodeID) {
	n.nodes[id] = New(Config{Self: id, Host: testHost{n, id}, GenerateSeed: n.generateSeed, Settings: Settings{MaxCorrelationPoolBytes: n.capacity * BatchBytes, TargetCover: 20 * time.Minute}})
	if disk := n.disks[id]; disk != nil {
		n.nodes[id].config.Disk = disk
	}
	n.reconnectNode(id)
}

// newDisk returns a disk for capacity batches, whose tasks run among the jobs.
func (n *network) newDisk(capacity int64) *supplytest.Disk {
	return supplytest.NewDisk(capacity*storedBatchBytes, func(task func()) { n.jobs = append(n.jobs, task) })
}

func (n *network) deliverMessages() {
	for len(n.inFlight) > 0 {
		e := n.inFlight[0]
		n.inFlight = n.inFlight[1:]
		if receiver := n.nodes[e.to]; receiver.findConnectedPeer(e.from) != nil && (n.intercept == nil || n.intercept(e)) {
			if err := receiver.HandleMessage(e.from, e.data); err != nil {
				n.Fatal(err)
			}
			ReleaseMessage(e.data)
		}
	}
}

func (n *network) runJob() {
	index := int(n.random.Uint64() % uint64(len(n.jobs)))
	job := n.jobs[index]
	n.jobs = slices.Delete(n.jobs, index, index+1)
	job()
}

func (n *network) runUntilIdle() {
	for n.deliverMessages(); len(n.jobs) > 0; n.deliverMessages() {
		n.runJob()
	}
}

func (n *network) runTicks(count uint64) {
	for range count {
		for _, id := range n.ids {
			n.nodes[id].Tick()
		}
		n.runUntilIdle()
	}
}

func (n *network) injectMessage(e envelope) {
	n.inFlight = append(n.inFlight, envelope{e.from, e.to, slices.Clone(e.data)})
	n.runUntilIdle()
}

func (n *network) getPeer(self, other party.NodeID) *peer {
	index, _ := n.nodes[self].locatePeer(other)
	return n.nodes[self].peers[index]
}

func (n *network) startRun() {
	if s, p := n.nodes[bobID], n.getPeer(bobID, aliceID); s.canStartRun(p) {
		s.startRun(p)
	}
}

func (n *network) makeBatch() {
	n.startRun()
	n.runUntilIdle()
}

// fillAliceSlots gives Alice count batches that bob lacks.
func (n *network) fillAliceSlots(bob party.NodeID, count int) {
	stored := &n.getPeer(aliceID, bob).alice.stored
	n.fillAliceQueue(stored, sequenceRange{stored.end, stored.end + uint64(count)})
}

func (n *network) fillAliceQueue(stored *seedQueue, filled sequenceRange) {
	for sequence := filled.start; sequence < filled.end; sequence++ {
		stored.reserveSlot(sequence)
		*stored.findSlot(sequence) = storedSeeds{seeds: aliceSeeds{t: n.generateSeed()}, isPresent: true}
	}
}

// getAliceSeeds returns those of the batch at index in Alice's pool for Bob.
func (n *network) getAliceSeeds(index int) *aliceSeeds {
	stored := &n.getPeer(aliceID, bobID).alice.stored
	return &stored.findSlot(stored.start + uint64(index)).seeds
}

func (a *alicePool) countBatches() int {
	count := len(a.batches)
	for sequence := a.stored.start; sequence < a.stored.end; sequence++ {
		if a.stored.findSlot(sequence).isPresent {
			count++
		}
	}
	return count
}

func (n *network) listSent(kind messageKind) []envelope {
	return slices.DeleteFunc(slices.Clone(n.sent), func(e envelope) bool { return e.getKind() != kind })
}

func (n *network) assertSentCount(kind messageKind, expected int) {
	n.Helper()
	if count := len(n.listSent(kind)); count != expected {
		n.Fatalf("%d messages of kind %d were sent, expected %d", count, kind, expected)
	}
}

func (n *network) assertBatchCounts(expectedAtAlice, expectedAtBob int) {
	n.Helper()
	atAlice, atBob := n.getPeer(aliceID, bobID).alice.countBatches(), len(n.getPeer(bobID, aliceID).bob.pool)
	if atAlice != expectedAtAlice || atBob != expectedAtBob {
		n.Fatalf("Alice has %d batches and Bob %d, expected %d and %d", atAlice, atBob, expectedAtAlice, expectedAtBob)
	}
}

// takeCorrelation takes both halves of the next correlation of a pair, and checks their relation.
func (n *network) takeCorrelation(alice, bob party.NodeID) (AliceCorrelation, BobCorrelation) {
	n.Helper()
	bobHalf, hasBobHalf := n.nodes[bob].TakeAsBob(alice)
	aliceHalf, hasAliceHalf := n.nodes[alice].TakeAsAlice(bob, bobHalf.ID)
	if !hasBobHalf || !hasAliceHalf {
		n.Fatalf("node %v has Alice's half: %t, node %v has Bob's: %t", alice, hasAliceHalf, bob, hasBobHalf)
	}
	for i := range InputCount {
		if aliceHalf.C[i].Add(bobHalf.D[i]) != aliceHalf.A[i].MultiplyAdd(bobHalf.B, modq.Element{}) {
			n.Fatalf("correlation %x: c + d differs from a·b in column %d", bobHalf.ID, i)
		}
	}
	return aliceHalf, bobHalf
}

// valueSet fails the test if a value of a correlation is zero or has occurred before.
type valueSet map[modq.Element]bool

func (v valueSet) takeCorrelation(n *network, alice, bob party.NodeID) ID {
	n.Helper()
	a, b := n.takeCorrelation(alice, bob)
	v.recordUse(n, a.A[0], a.A[1], a.C[0], a.C[1], b.B, b.D[0], b.D[1])
	return b.ID
}

func (v valueSet) recordUse(t testing.TB, values ...modq.Element) {
	for _, value := range values {
		if v[value] || value == (modq.Element{}) {
			t.Fatalf("the value after the first %d is zero or repeated", len(v))
		}
		v[value] = true
	}
}
