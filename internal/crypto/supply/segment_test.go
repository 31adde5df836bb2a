package supply

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply/supplytest"
)

const (
	// With diskTestCapacity in memory, a file has testSegmentLength batches, and readyCount stay in memory for each peer.
	diskTestCapacity, testSegmentLength, readyCount = 2 * minSegmentCount, 2, 4
	testFileCount                                   = 3
	testPoolLength                                  = readyCount + testFileCount*testSegmentLength
)

// newNetworkWithSegments gives Bob testFileCount segments for Alice, which his next ticks write. No node orders a batch.
func newNetworkWithSegments(t *testing.T) (*network, *supplytest.Disk) {
	n := newNetwork(t, 0)
	bob, disk := n.nodes[bobID], n.newDisk(100)
	bob.config.MaxCorrelationPoolBytes, bob.config.Disk = diskTestCapacity*BatchBytes, disk
	bob.updateTargets()
	for range testPoolLength {
		n.makeBatch()
	}
	n.pauseOrders()
	return n, disk
}

func newNetworkWithFiles(t *testing.T) (*network, *supplytest.Disk) {
	n, disk := newNetworkWithSegments(t)
	if n.runTicks(testFileCount + 1); len(disk.Files) != testFileCount || n.nodes[bobID].CountPoolBytes() != readyCount*BatchBytes {
		t.Fatalf("Bob has %d files and %d bytes in memory, expected %d and %d batches", len(disk.Files), n.nodes[bobID].CountPoolBytes(), testFileCount, readyCount)
	}
	return n, disk
}

func (n *network) pauseOrders() {
	for _, p := range n.nodes[bobID].peers {
		p.bob.retryTick = 1 << 60
	}
}

// drainPool takes all of Bob's correlations for Alice, and returns the number of batches.
func (n *network) drainPool(values valueSet) int {
	n.Helper()
	count := 0
	for range 2 * testPoolLength {
		for ; n.nodes[bobID].CountCorrelations(aliceID) > 0; count++ {
			values.takeCorrelation(n, aliceID, bobID)
		}
		n.runTicks(1)
	}
	return count / BatchSize
}

func (n *network) assertDrainedCount(expected int) {
	n.Helper()
	if count := n.drainPool(valueSet{}); count != expected || len(n.failedChecks) > 0 {
		n.Fatalf("Bob had %d batches and reported %v, expected %d and nothing", count, n.failedChecks, expected)
	}
}

func (n *network) getSegments() []*segment { return n.getPeer(bobID, aliceID).bob.segments }

func TestFileIsReadOnce(t *testing.T) {
	n, disk := newNetworkWithFiles(t)
	g, values := n.getSegments()[0], valueSet{}
	file := g.file
	n.reconnectNode(aliceID)
	n.runUntilIdle()
	if status := n.nodes[bobID].ListPeers()[0]; status.CorrelationCount != testPoolLength*BatchSize {
		t.Errorf("the status has %d correlations, expected %d batches", status.CorrelationCount, testPoolLength)
	}
	if count := n.drainPool(values); count != testPoolLength || len(disk.Files) != 0 {
		t.Errorf("Bob had %d batches and keeps %d files, expected %d and 0", count, len(disk.Files), testPoolLength)
	}
	if g.file != nil || file.key != (seed{}) {
		t.Error("the key of a file that has been read is still in memory")
	}
	disk.RestoreBackups()
	if count := n.drainPool(values); count != 0 {
		t.Errorf("restored files gave %d batches, expected 0", count)
	}
}

func TestFilesHoldNoPlaintext(t *testing.T) {
	n, disk := newNetworkWithSegments(t)
	var fields [][]byte
	for _, g := range n.getSegments() {
		for _, field := range g.batches[0].listStoredFields() {
			fields = append(fields, slices.Clone(field[:fieldSize]))
		}
	}
	n.runTicks(testFileCount + 1)
	for _, g := range n.getSegments() {
		fields = append(fields, g.file.key[:16])
	}
	for name, data := range disk.Files {
		if slices.ContainsFunc(fields, func(field []byte) bool { return bytes.Contains(data, field) }) {
			t.Errorf("file %s contains a secret", name)
		}
	}
}

func TestUnreadableFileCostsOnlyItsBatches(t *testing.T) {
	for _, damage := range supplytest.Damages {
		t.Run(damage, func(t *testing.T) {
			n, disk := newNetworkWithFiles(t)
			disk.DamageFile(n.getSegments()[1].file.name, damage)
			n.assertDrainedCount(testPoolLength - testSegmentLength)
			if status := n.nodes[bobID].GetDiskStatus(); status != (DiskStatus{LostCorrelationCount: testSegmentLength * BatchSize}) {
				t.Errorf("got %+v, expected no bytes and one lost file", status)
			}
		})
	}
}

func TestFailedWriteLosesNothing(t *testing.T) {
	n, disk := newNetworkWithSegments(t)
	disk.WriteErr = errors.New("no space left on device")
	if n.runTicks(writeRetryTicks / 2); len(disk.Backups) != 1 || len(disk.Files) != 0 {
		t.Errorf("Bob tried %d writes and left %d files, expected 1 and 0", len(disk.Backups), len(disk.Files))
	}
	disk.WriteErr = nil
	if n.runTicks(writeRetryTicks); len(disk.Files) != testFileCount {
		t.Errorf("Bob has %d files after the pause, expected %d", len(disk.Files), testFileCount)
	}
	n.assertDrainedCount(testPoolLength)
}

// holdTasks keeps the disk's tasks from running until the result is called.
func holdTasks(disk *supplytest.Disk) (release func()) {
	schedule := disk.Schedule
	var held []func()
	disk.Schedule = func(task func()) { held = append(held, task) }
	return func() {
		disk.Schedule = schedule
		for _, task := range held {
			schedule(task)
		}
	}
}

func TestBatchesAreNotUsedWhileTheyAreWritten(t *testing.T) {
	n, disk := newNetworkWithSegments(t)
	release, values := holdTasks(disk), valueSet{}
	n.runTicks(maxWriteCount)
	const heldCount = maxWriteCount * testSegmentLength
	if count := n.drainPool(values); count != testPoolLength-heldCount || n.nodes[bobID].ListPeers()[0].CorrelationCount != 0 {
		t.Fatalf("Bob had %d batches during the writes, expected %d and then a status of none", count, testPoolLength-heldCount)
	}
	release()
	if count := n.drainPool(values); count != heldCount {
		t.Errorf("Bob had %d batches after the writes, expected %d", count, heldCount)
	}
}

func TestSegmentThatIsRemovedDuringItsTaskStaysRemoved(t *testing.T) {
	for name, newTestNetwork := range map[string]func(*testing.T) (*network, *supplytest.Disk){"write": newNetworkWithSegments, "read": newNetworkWithFiles} {
		t.Run(name, func(t *testing.T) {
			n, disk := newTestNetwork(t)
			release, segments := holdTasks(disk), slices.Clone(n.getSegments())
			for range BatchSize {
				n.takeCorrelation(aliceID, bobID)
			}
			n.runTicks(1)
			n.restartNode(aliceID)
			n.runUntilIdle()
			release()
			n.assertDrainedCount(0)
			if slices.ContainsFunc(segments, func(g *segment) bool { return g.file != nil || g.batches != nil }) || len(disk.Files) > 0 {
				t.Errorf("a removed segment has content, or %d files remain", len(disk.Files))
			}
		})
	}
}

func TestBanErasesTheKeysAndFiles(t *testing.T) {
	n, disk := newNetworkWithFiles(t)
	file := n.getSegments()[0].file
	n.nodes[bobID].DropOperator(aliceID.Operator())
	if n.runUntilIdle(); file.key != (seed{}) || len(disk.Files) > 0 || n.nodes[bobID].GetDiskStatus().Bytes != 0 {
		t.Errorf("after the ban, the key is %x and %d files remain", file.key, len(disk.Files))
	}
}

func (n *network) startKeyEpoch() {
	for _, id := range n.ids {
		n.disconnectNode(id)
		previous, config := n.nodes[id], n.nodes[id].config
		config.KeyEpoch++
		n.nodes[id] = New(config)
		n.nodes[id].InheritCorrelationPool(previous)
	}
	for _, id := range n.ids {
		n.reconnectNode(id)
	}
	n.runUntilIdle()
}

// The last segment of the old epoch has room for a batch of the new one.
func TestFileKeepsTheKeyEpochOfItsBatches(t *testing.T) {
	const newCount = 2 * testSegmentLength
	n, disk := newNetworkWithFiles(t)
	n.getPeer(bobID, aliceID).bob.retryTick = 0
	n.makeBatch()
	n.startKeyEpoch()
	for range newCount {
		n.makeBatch()
	}
	n.pauseOrders()
	n.runTicks(testFileCount + 1)
	n.nodes[bobID].DropPoolBefore(aliceID, 1)
	n.runTicks(2)
	n.nodes[bobID].DropPoolBefore(aliceID, 1)
	for range BatchSize {
		if correlation, _ := n.takeCorrelation(aliceID, bobID); correlation.KeyEpoch != 1 {
			t.Fatalf("a correlation has key epoch %d, expected 1", correlation.KeyEpoch)
		}
	}
	if n.assertDrainedCount(newCount - 1); len(disk.Files) > 0 {
		t.Errorf("%d files remain, expected 0", len(disk.Files))
	}
}

func TestPoolGivesDiskSpaceBack(t *testing.T) {
	for name, test := range map[string]struct{ otBatchCount, expectedCount int }{
		"to memory": {0, testPoolLength},
		// The memory has room for two files.
		"with full memory": {(diskTestCapacity - readyCount - 2*testSegmentLength) / otBatchWeight, testPoolLength - testSegmentLength},
	} {
		t.Run(name, func(t *testing.T) {
			n, disk := newNetworkWithFiles(t)
			for batchNumber := range test.otBatchCount {
				n.deliverFromOT(byte(batchNumber), 0, BatchSize)
			}
			disk.Capacity = 0
			if n.runTicks(2); len(disk.Files) > 0 || n.nodes[bobID].CountPoolBytes() > diskTestCapacity*BatchBytes {
				t.Errorf("Bob keeps %d files and %d bytes of memory", len(disk.Files), n.nodes[bobID].CountPoolBytes())
			}
			n.assertDrainedCount(test.expectedCount + test.otBatchCount)
		})
	}
}

func TestPoolGrowsBeyondItsMemoryUpToTheDisksCapacity(t *testing.T) {
	const diskCapacity = 60
	n := newNetwork(t, 0)
	bob, disk := n.nodes[bobID], n.newDisk(diskCapacity)
	bob.config.MaxCorrelationPoolBytes, bob.config.Disk = diskTestCapacity*BatchBytes, disk
	if n.runTicks(10); bob.CountPoolBytes()+int(bob.GetDiskStatus().Bytes) > 4*minBatches*storedBatchBytes {
		t.Fatalf("without demand, the pool has %d bytes in memory and %+v", bob.CountPoolBytes(), bob.GetDiskStatus())
	}
	bob.AddDemand(aliceID, 1000)
	for range 100 {
		if n.runTicks(1); bob.CountPoolBytes() > diskTestCapacity*BatchBytes || len(disk.Files)*testSegmentLength > diskCapacity {
			t.Fatalf("the pool has %d bytes in memory and %d files", bob.CountPoolBytes(), len(disk.Files))
		}
	}
	n.assertBobPool(diskTestCapacity+diskCapacity-3*minBatches, minBatches, minBatches, minBatches)
}

// Faults strike between any two jobs or tasks. Whatever Bob then has, Alice has too, and no value occurs twice.
func TestRandomDiskFaultsLeaveTheCorrelationPoolsConsistent(t *testing.T) {
	const diskCapacity = 12
	n, values := newNetwork(t, 8), valueSet{}
	random := rand.New(n.random)
	n.disks = map[party.NodeID]*supplytest.Disk{aliceID: n.newDisk(diskCapacity), bobID: n.newDisk(diskCapacity)}
	n.restartNode(aliceID)
	n.restartNode(bobID)
	for range 200 {
		for _, id := range n.ids {
			n.nodes[id].tickCount += retryTicks / 2
			n.nodes[id].Tick()
		}
		for n.deliverMessages(); len(n.jobs) > 0 && random.IntN(80) > 0; n.deliverMessages() {
			n.runJob()
		}
		id := []party.NodeID{aliceID, bobID}[random.IntN(2)]
		switch disk := n.disks[id]; random.IntN(24) {
		case 0:
			n.runUntilIdle()
			n.restartNode(id)
		case 1:
			n.nodes[id].DropOperator(3 - id.Operator())
			n.reconnectNode(id)
		case 2:
			n.runUntilIdle()
			n.startKeyEpoch()
		case 3, 4:
			n.reconnectNode(id)
		case 5, 6:
			disk.RestoreBackups()
		case 7, 8, 9:
			disk.DamageRandomFile(random)
		case 10, 11:
			disk.Capacity = random.Int64N(2*diskCapacity) * storedBatchBytes
		}
		n.deliverMessages()
		other := getNode(3 - id.Operator())
		for range min(n.nodes[id].CountCorrelations(other), random.IntN(BatchSize)) {
			values.takeCorrelation(n, other, id)
		}
	}
	for id, disk := range n.disks {
		for name, count := range disk.ReadCounts {
			if count > 1 {
				t.Errorf("node %v read file %s %d times", id, name, count)
			}
		}
		if len(disk.ReadCounts) < 20 || len(values) < 100_000 || len(n.failedChecks) > 0 {
			t.Errorf("got %d reads, %d values and the failed checks %v, expected at least 20, 100,000 and none", len(disk.ReadCounts), len(values), n.failedChecks)
		}
	}
}
