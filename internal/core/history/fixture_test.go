package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

var (
	testLimits   = Limits{SegmentSize: 600, PageSize: 200, MinAge: 8 * time.Millisecond}
	errStoreDown = errors.New("the store is down")
)

func must[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func makeEventKey(business uint32, sequence uint64) []byte {
	return makeSeriesKey(binary.BigEndian.AppendUint32([]byte{state.PrefixEvent}, business), sequence)
}

// testCluster writes the same records to its replicas and to expected, which evicts nothing.
type testCluster struct {
	random      *rand.Rand
	replicas    []*testReplica
	expected    disk.State
	meta        record.Metadata
	eventCounts [5]uint64
	now         time.Duration
	tasks       []func()
}

type testReplica struct {
	*State
	cluster *testCluster
	id      cluster.NodeID
	disk    *memorydisk.Disk
	store   historytest.Store
	replies []*peerproto.SegmentReply
}

func newTestCluster(seed uint64, replicaCount int) *testCluster {
	c := &testCluster{random: rand.New(rand.NewPCG(seed, 0)), expected: memorydisk.New().State()}
	c.meta.Version = logformat.CurrentEntryVersion
	for i := range replicaCount {
		r := &testReplica{cluster: c, id: cluster.NewNodeID(cluster.Operator(i+1), 1), disk: memorydisk.New()}
		r.restart()
		c.replicas = append(c.replicas, r)
	}
	return c
}

// newEvictedCluster returns replicas that have evicted several segments of each kind.
func newEvictedCluster(replicaCount int) *testCluster {
	c := newTestCluster(1, replicaCount)
	c.applyEntries(40)
	for _, r := range c.replicas {
		r.evictAll()
	}
	return c
}

func (r *testReplica) restart() {
	r.State = NewService(Config{
		Limits: testLimits, CacheSize: 2 << 10, Store: &r.store, Runner: r.cluster, Logger: slog.New(slog.DiscardHandler), Network: r,
		ListPeers: func(cluster.Shard, uint64) (nodes []cluster.NodeID) {
			for _, other := range r.cluster.replicas {
				if other != r {
					nodes = append(nodes, other.id)
				}
			}
			return nodes
		},
	}).Open(0, r.disk.State())
}

func (r *testReplica) evictAll() {
	for size := 1; size > 0; {
		size = must(r.EvictSegment())
	}
}

func (r *testReplica) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	switch receiver := r.cluster.replicas[to.Operator()-1]; message := message.(type) {
	case *peerproto.SegmentRequest:
		receiver.HandleRequest(r.id, shard, message)
	case *peerproto.SegmentReply:
		receiver.replies = append(receiver.replies, message)
		receiver.HandleReply(r.id, message)
	}
}

func (c *testCluster) StartTask(task func())           { c.tasks = append(c.tasks, task) }
func (c *testCluster) WaitUntilClosed(<-chan struct{}) { c.runTasks() }

func (c *testCluster) runTasks() {
	for len(c.tasks) > 0 {
		task := c.tasks[0]
		c.tasks = c.tasks[1:]
		task()
	}
}

// runTicks maintains all replicas, and returns the first one's status.
func (c *testCluster) runTicks(count int) (status Status) {
	for range count {
		c.now += 20 * time.Millisecond
		for _, r := range slices.Backward(c.replicas) {
			r.Tick(c.now)
			status = r.Maintain(true)
		}
		c.runTasks()
	}
	return status
}

// applyEntries writes, for each entry, some events, a block of hashes and a key of the live state.
func (c *testCluster) applyEntries(count int) {
	for range count {
		c.meta.Head.Index++
		c.meta.Head.Time += c.random.Int64N(3)
		records := []keyValue{
			{makeSeriesKey([]byte{state.PrefixHashBlock}, c.meta.Head.Index), c.drawBytes(24)}, {[]byte{state.PrefixMetadata}, c.meta.Append(nil)},
			{[]byte{"AJfx"[c.random.IntN(4)], byte(c.random.IntN(3))}, c.drawBytes(3)},
		}
		for range c.random.IntN(6) {
			business := c.random.IntN(1 + c.random.IntN(len(c.eventCounts)))
			c.eventCounts[business]++
			event := append(binary.AppendUvarint([]byte{1}, uint64(c.meta.Head.Time)), c.drawBytes(1<<c.random.IntN(9))...)
			records = append(records, keyValue{makeEventKey(uint32(business+1), c.eventCounts[business]), event})
		}
		writeRecords(c.expected, records)
		for _, r := range c.replicas {
			writeRecords(r, records)
		}
	}
}

func (c *testCluster) drawBytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(c.random.Uint32())
	}
	return data
}

func writeRecords(target disk.State, records []keyValue) {
	batch := target.NewBatch()
	for _, written := range records {
		batch.Set(written.key, written.value)
	}
	mustSucceed(batch.Commit())
}

// listRecords returns up to limit records of scan.
func listRecords(limit int, scan func(visit func(key, value []byte) bool) error) (records []string, err error) {
	err = scan(func(key, value []byte) bool {
		records = append(records, fmt.Sprintf("%x=%x", key, value))
		return len(records) < limit
	})
	return records, err
}

func listAll(reader disk.Reader) ([]string, error) {
	return listRecords(1<<20, func(visit func(key, value []byte) bool) error { return reader.Scan(nil, nil, false, visit) })
}

func (c *testCluster) expectAllRecords(t *testing.T, r *testReplica) {
	t.Helper()
	if actual, err := listAll(r.NewSnapshot()); err != nil || !slices.Equal(actual, must(listAll(c.expected))) {
		t.Fatalf("replica %v shows %d records and error %v, expected those of a state without segments", r.id, len(actual), err)
	}
}
