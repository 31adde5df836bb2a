package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The append exceeds both the cache and maxTermRuns, and the heartbeats name its entries before they are durable.
func TestAppendOfManyTermsDoesNotStopReplica(t *testing.T) {
	const entryCount = 2 * maxTermRuns
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.hasDishonestPeers = true
	sender, receiver := c.nodes[1], c.nodes[2]
	c.partition(receiver)
	last := receiver.replica.log.getLastPosition()
	deliverMessage := func(m message) {
		m.from, m.to, m.term = sender.status.ID, receiver.status.ID, last.term+entryCount
		receiver.call(func(r *Replica) { receiver.checkError(r.Step(c.now, sender.id, m.encode(nil))) })
	}
	request := message{kind: kindAppend, index: last.index, logTerm: last.term}
	for i := range uint64(entryCount) {
		request.entries = append(request.entries, new(entryBox).fill(0, last.term+1+i, false, make([]byte, 2*maxCacheBytes/entryCount)))
	}
	deliverMessage(request)
	for range 2 {
		for i := range uint64(entryCount) {
			deliverMessage(message{kind: kindHeartbeat, index: last.index + 1 + i, logTerm: last.term + 1 + i})
		}
		c.runFor(10 * time.Millisecond)
	}
	if store := receiver.replica.log; store.lastIndex != last.index+entryCount || len(store.termRuns) > maxTermRuns {
		c.fail("the durable log ends at index %d and has %d term runs in memory", store.lastIndex, len(store.termRuns))
	}
}

// Unlike a mutated message, each of these fits the receiver's log, and several arrive before one Advance or sync.
func TestForgedMessageSequencesDoNotStopReplicas(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		c.hasDishonestPeers, c.syncLatency = true, c.drawDuration(100*time.Millisecond)
		for range 150 {
			order := c.random.Perm(len(genesisNodes))
			sender, receiver := c.nodes[order[0]], c.nodes[order[1]]
			receiver.call(func(r *Replica) {
				for range 1 + c.random.IntN(4) {
					m := c.forgeMessage(r)
					m.from, m.to = sender.status.ID, r.id
					_ = r.Step(c.now, sender.id, m.encode(nil)) // testNode.advance fails if the replica has stopped.
				}
			})
			c.propose(receiver, 8)
			c.runFor(c.drawDuration(time.Second >> c.random.IntN(12)))
		}
	})
}

// forgeMessage returns a message of any kind whose terms and indexes are near those of receiver.
func (c *testCluster) forgeMessage(receiver *Replica) message {
	store := receiver.log
	drawIndex := func() uint64 {
		return max(1, []uint64{store.lastIndex, store.hardState.Commit, c.random.Uint64N(store.lastIndex + 1)}[c.random.IntN(3)]) - 1 + c.random.Uint64N(3)
	}
	m := message{
		kind: messageKind(c.random.IntN(int(kindCount))), flags: messageFlags(1<<c.random.IntN(8)) & allFlags,
		term: receiver.term + c.random.Uint64N(5)/4, index: drawIndex(), commit: drawIndex(), hint: drawIndex(), token: c.random.Uint64N(2),
	}
	if c.random.IntN(2) == 0 {
		m.kind = []messageKind{kindAppend, kindHeartbeat}[c.random.IntN(2)]
	}
	if m.index <= store.lastIndex && m.kind != kindAppendResponse && m.kind != kindHeartbeatResponse {
		m.logTerm = store.getTerm(m.index)
	}
	if m.kind == kindAppend {
		term := m.logTerm
		for range c.random.IntN(1 << c.random.IntN(10)) {
			term += c.random.Uint64N(2)
			m.entries = append(m.entries, new(entryBox).fill(0, term, c.random.IntN(20) == 0, make([]byte, c.random.IntN(3))))
		}
		if c.random.IntN(30) == 0 {
			m.entries = append(m.entries, new(entryBox).fill(0, term, false, make([]byte, maxCacheBytes)))
		}
		m.term = max(m.term, term)
	}
	return m
}
