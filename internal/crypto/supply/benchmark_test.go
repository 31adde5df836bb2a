package supply

import (
	"runtime"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// BenchmarkFullPool gives one node four hours at 10,000 payments a second with each of four peers, in both roles. Its files have keys but no
// content. An operation is one reconnection to a peer, at both ends.
func BenchmarkFullPool(b *testing.B) {
	const rate = 10_000
	n := newNetwork(b, 0)
	n.isRecording = false
	s := n.nodes[bobID]
	s.config.Settings = Settings{MaxCorrelationPoolBytes: 1 << 30, TargetCover: DefaultTargetCover, Disk: n.newDisk(40_000_000_000 / storedBatchBytes)}
	for _, p := range s.peers {
		p.demand.peakRate = rate
	}
	s.maintainFiles()
	s.updateTargets()
	emptySize := measureHeap()
	for _, p := range s.peers {
		n.fillPool(s, p)
		n.fillAliceQueue(&p.alice.stored, sequenceRange{0, uint64(p.demand.targetBatches)})
	}
	heapSize, diskSize := measureHeap()-emptySize, s.GetDiskStatus().Bytes
	for _, p := range s.peers {
		n.fillAliceQueue(&n.getPeer(p.node, bobID).alice.stored, p.bob.getRange())
		other := &n.getPeer(p.node, bobID).bob
		other.segments, other.nextSequence = []*segment{{sequenceRange: p.alice.stored.sequenceRange}}, p.alice.stored.end
	}
	for b.Loop() {
		s.Connect(aliceID)
		n.nodes[aliceID].Connect(bobID)
		n.deliverMessages()
	}
	for _, status := range s.ListPeers() {
		if status.Cover != DefaultTargetCover || n.getPeer(bobID, status.Node).alice.stored.countSlots() < status.TargetCount/BatchSize {
			b.Fatalf("got %+v, expected a cover of %v in both roles", status, DefaultTargetCover)
		}
	}
	b.ReportMetric(float64(heapSize)/1e6, "heap-MB")
	b.ReportMetric(float64(diskSize)/1e9, "disk-GB")
	for _, step := range []struct {
		unit string
		run  func()
	}{
		{"tick-ms", func() { s.maintainFiles(); s.ListPeers() }},
		{"collection-ms", runtime.GC},
		{"drop-ms", func() { s.DropOperator(party.Operator(1)) }},
	} {
		start := time.Now()
		step.run()
		b.ReportMetric(time.Since(start).Seconds()*1000, step.unit)
	}
}

func measureHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// fillPool brings Bob's pool for p to its target.
func (n *network) fillPool(s *Supplier, p *peer) {
	b := &p.bob.bobPool
	for len(b.pool) < b.readyTarget {
		s.storeBatch(b, &bobBatch{id: deriveBatchID(&seed{}, b.nextSequence), seeds: new(bobSeeds), e: productBuffers.Acquire()})
	}
	for length := s.getSegmentLength(); s.countBatches(p) < p.demand.targetBatches; b.nextSequence += uint64(length) {
		b.segments = append(b.segments, &segment{sequenceRange: sequenceRange{b.nextSequence, b.nextSequence + uint64(length)}, file: s.newFile()})
		for _, count := range []*int{&b.segmentBatchCount, &b.diskBatchCount, &s.disk.batchCount} {
			*count += length
		}
		b.epochCounts[0] += length
	}
}
