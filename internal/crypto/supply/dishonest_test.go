package supply

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply/supplytest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// dishonestPeer attacks the node aliceID in both of its roles, as the node bobID.
type dishonestPeer struct {
	*network
	random *rand.Rand
	// namedIDs holds the correlations that it has named so far, and recorded the messages that it has sent.
	namedIDs []ID
	recorded []envelope
	// values holds all that the victim has used. aliceCount and bobCount count those uses.
	values               valueSet
	aliceCount, bobCount int
}

// drawSequence returns a number near an end of one of the victim's ranges, or an extreme one.
func (d *dishonestPeer) drawSequence() []byte {
	p := d.getPeer(aliceID, bobID)
	ends := []uint64{p.alice.stored.start, p.alice.stored.end, p.alice.stored.end, p.bob.getRange().start, p.bob.nextSequence, p.bob.nextSequence, 0, maxSequence, math.MaxUint64}
	return encodeSequence(ends[d.random.IntN(len(ends))] + d.random.Uint64N(7) - 3)
}

func (d *dishonestPeer) interceptMessage(e envelope) bool {
	if e.from != bobID {
		return true
	}
	if kind := e.getKind(); kind == kindInventory && e.to == aliceID && d.random.IntN(2) == 0 {
		copy(e.data[headerSize+d.random.IntN(4)*sequenceSize:], d.drawSequence())
	} else if kind == kindRequest || kind == kindBobOrder || kind == kindAliceOrder || kind == kindInventory {
		d.recorded = append(d.recorded, envelope{e.from, e.to, slices.Clone(e.data)})
	}
	return true
}

// useCorrelations names new correlations, and then old ones, also under other sequence numbers.
func (d *dishonestPeer) useCorrelations() {
	victim, count := d.nodes[aliceID], d.random.IntN(BatchSize)
	for range count {
		if half, isPresent := victim.TakeAsBob(bobID); isPresent {
			d.values.recordUse(d, half.B, half.D[0], half.D[1])
			d.bobCount++
		}
		if half, isPresent := d.nodes[bobID].TakeAsBob(aliceID); isPresent {
			d.namedIDs = append(d.namedIDs, half.ID)
			d.nameCorrelation(half.ID)
		}
	}
	for range min(count, len(d.namedIDs)) {
		id := d.namedIDs[d.random.IntN(len(d.namedIDs))]
		d.nameCorrelation(id)
		binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(d.drawSequence()))
		d.nameCorrelation(id)
	}
}

func (d *dishonestPeer) nameCorrelation(id ID) {
	if half, isPresent := d.nodes[aliceID].TakeAsAlice(bobID, id); isPresent {
		d.values.recordUse(d, half.A[0], half.A[1], half.C[0], half.C[1])
		d.aliceCount++
	}
}

func (d *dishonestPeer) injectFault() {
	disk, attacker := d.disks[aliceID], d.nodes[bobID]
	switch d.random.IntN(32) {
	case 0:
		attacker.sendMessage(aliceID, kindAbort, d.drawSequence())
	case 1:
		attacker.sendMessage(aliceID, kindEviction, d.drawSequence())
	case 2:
		attacker.sendMessage(aliceID, kindRequest, make([]byte, fieldSize), d.drawSequence(), encodeNode(getNode(3)), encodeNode(getNode(4)), encodeNode(getNode(5)))
	case 3, 4:
		e := d.recorded[d.random.IntN(len(d.recorded))]
		d.inFlight = append(d.inFlight, envelope{e.from, e.to, slices.Clone(e.data)})
	case 5, 6, 7, 8, 9:
		d.reconnectNode(bobID)
	case 10:
		d.nodes[aliceID].DropOperator(bobID.Operator())
		d.reconnectNode(bobID)
	case 11:
		d.runUntilIdle()
		d.startKeyEpoch()
	case 12:
		d.runUntilIdle()
		d.restartNode(aliceID)
	case 13, 14, 15:
		disk.RestoreBackups()
	case 16, 17:
		disk.DamageRandomFile(d.random)
	case 18, 19:
		disk.Capacity = d.random.Int64N(24) * storedBatchBytes
	}
}

// The peer sends false inventories, aborts, evictions and requests, replays its messages, and names every correlation again.
func TestDishonestPeerGetsNoCorrelationTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			d := &dishonestPeer{network: newNetwork(t, 8), random: rand.New(rand.NewPCG(seed, 0)), values: valueSet{}}
			d.disks, d.intercept = map[party.NodeID]*supplytest.Disk{aliceID: d.newDisk(12)}, d.interceptMessage
			d.restartNode(aliceID)
			for range 200 {
				for _, id := range d.ids {
					d.nodes[id].tickCount += retryTicks / 2
					d.nodes[id].Tick()
				}
				for d.deliverMessages(); len(d.jobs) > 0 && d.random.IntN(80) > 0; d.deliverMessages() {
					d.runJob()
				}
				d.injectFault()
				d.deliverMessages()
				d.useCorrelations()
			}
			if readCount := len(d.disks[aliceID].ReadCounts); min(d.aliceCount, d.bobCount) < 10_000 || readCount < 10 {
				t.Errorf("the victim has used %d halves as Alice and %d as Bob, and read %d files, expected at least 10,000, 10,000 and 10", d.aliceCount, d.bobCount, readCount)
			}
		})
	}
}
