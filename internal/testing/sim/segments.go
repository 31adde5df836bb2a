package sim

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
)

// Every simulated cluster has segments of a few events and a cache of a few pages, so that all its faults cross the tiers.
var historyLimits = history.Limits{SegmentSize: 1 << 10, PageSize: 512, MinAge: 400 * time.Millisecond}

const historyCacheSize = 16 << 10

// segmentStore is a node's object store. It is on the node's disk, so a wipe empties it.
type segmentStore struct {
	historytest.Store
	node *node
	// delay precedes each task that uses the store.
	delay time.Duration
	// indexes is apart from the segments only so that tests can count those.
	indexes historytest.Store
}

// DeleteAll also deletes the indexes.
func (s *segmentStore) DeleteAll() {
	s.Store.DeleteAll()
	s.indexes.DeleteAll()
}

// indexStore implements history.Store with the indexes of a segmentStore, and with its faults.
type indexStore struct{ *segmentStore }

func (s indexStore) getObjects() *historytest.Store {
	s.indexes.ReadErr, s.indexes.WriteErr = s.ReadErr, s.WriteErr
	return &s.indexes
}

func (s indexStore) Put(name string, data []byte) error { return s.getObjects().Put(name, data) }

func (s indexStore) List(prefix string, visit func(string)) error {
	return s.getObjects().List(prefix, visit)
}

func (s indexStore) ReadRange(name string, offset, length int) ([]byte, error) {
	return s.getObjects().ReadRange(name, offset, length)
}

func (s indexStore) ReadBulkRange(name string, offset, length int) ([]byte, error) {
	return s.ReadRange(name, offset, length)
}

func (s *segmentStore) Put(name string, data []byte) error {
	s.node.world.coverage["segment written"]++
	mustSucceed(s.node.world.writtenSegments.Put(name, data))
	return s.Store.Put(name, data)
}

// restoreBackup adds only the segments in the catalogs of the node's restored disks, without which `operator backup` fails.
func (s *segmentStore) restoreBackup() {
	w := s.node.world
	service := history.NewOfflineService(w.credentials.manifest.ComputeClusterID(), historyLimits, s)
	for id, stored := range s.node.storage.disks {
		if stored == nil {
			continue
		}
		restored := service.OpenBlocking(cluster.Shard(id), stored.State())
		segments, _ := restored.ListSegments() // A damaged state shows none.
		for _, segment := range segments {
			if name := restored.FormatName(segment); w.writtenSegments.GetObject(name) != nil {
				mustSucceed(s.Store.Put(name, w.writtenSegments.GetObject(name)))
			}
		}
	}
}

// StartTask implements history.Runner.
func (p *process) StartTask(task func()) {
	p.segmentTasks = append(p.segmentTasks, task)
	p.schedule(time.Millisecond+p.storage.segments.delay, p.runSegmentTask)
}

func (p *process) runSegmentTask() {
	if len(p.segmentTasks) > 0 {
		task := p.segmentTasks[0]
		p.segmentTasks = p.segmentTasks[1:]
		task()
	}
}

// WaitUntilClosed implements history.Runner. No time can pass, so only a load from the node's own store ends.
func (p *process) WaitUntilClosed(<-chan struct{}) {
	for len(p.segmentTasks) > 0 {
		p.runSegmentTask()
	}
}

// openHistory returns a shard's state with the records of the node's own segments.
func (s *storage) openHistory(id cluster.Shard) disk.State {
	clusterID := s.node.world.credentials.manifest.ComputeClusterID()
	return history.NewOfflineService(clusterID, historyLimits, &s.segments).OpenBlocking(id, s.disks[id].State())
}

// hasAllSegments reports whether the store has an intact copy of each segment of the node's replicas. Like a scrubber, it
// makes them replace any other.
func (n *node) hasAllSegments() bool {
	isComplete := true
	for id, stored := range n.storage.disks {
		if stored == nil {
			continue
		}
		running := n.process.set.GetShards()[id].GetHistory()
		if status := n.getStatus(cluster.Shard(id)); status.IsTrusted() && !status.IsRemoved && !status.History.IsComplete() {
			isComplete = false
		}
		segments, _ := history.ListSegments(stored.State())
		for _, segment := range segments {
			if running != nil && errors.Join(running.VerifySegment(segment)) != nil {
				isComplete = false
			}
		}
	}
	return isComplete
}

// isIndexing reports whether the node's store works, and lacks a table.
func (n *node) isIndexing() bool {
	store := &n.storage.segments
	return store.ReadErr == nil && store.WriteErr == nil && n.process.set.GetHistoryStatus().UnindexedCount > 0
}

// A taskQueue implements history.Runner for a check, which has no process.
type taskQueue []func()

func (q *taskQueue) StartTask(task func()) { *q = append(*q, task) }

func (q *taskQueue) WaitUntilClosed(<-chan struct{}) {
	for ; len(*q) > 0; *q = (*q)[1:] {
		(*q)[0]()
	}
}

// checkTotals compares the totals by wallet in the stored indexes of the node's replica with those of its events.
func (n *node) checkTotals(id cluster.Shard) {
	sumTables := func(tables ...paymentindex.Entries) map[paymentindex.Term][]paymentindex.DayTotals {
		sums := map[paymentindex.Term][]paymentindex.DayTotals{}
		for _, entry := range slices.Concat(tables...) {
			sums[entry.Term] = entry.AddDays(sums[entry.Term], 0, math.MaxUint64)
		}
		return sums
	}
	snapshot := history.NewService(history.Config{
		ClusterID: n.world.credentials.manifest.ComputeClusterID(), Limits: historyLimits, CacheSize: 1 << 20, Store: &n.storage.segments,
		Indexes: indexStore{&n.storage.segments}, Runner: new(taskQueue), ListPeers: func(cluster.Shard, uint64) []cluster.NodeID { return nil },
	}).Open(id, n.storage.disks[id].State()).NewSnapshot()
	searcher := snapshot.(paymentindex.Searcher)
	for number := uint32(1); number <= uint32(len(n.world.businesses)); number++ {
		count := must(searcher.CountEvictedEvents(number))
		selected := paymentindex.Range{
			Lower: paymentindex.MakeTerm(number, paymentindex.ByWallet, nil), Upper: paymentindex.MakeTerm(number, paymentindex.ByWallet+1, nil), MaxCount: math.MaxInt32,
		}
		indexed := must(searcher.SelectEntries(selected, 1, count, func() bool { return false }))
		if !reflect.DeepEqual(sumTables(indexed...), sumTables(must(paymentindex.SummarizeEvents(snapshot, number, paymentindex.ByWallet, 1, count)))) {
			n.world.fail("wrong totals: node %v's indexes of business %d in shard %d differ from its events", n.id, number, id)
		}
	}
	mustSucceed(snapshot.Close())
}
