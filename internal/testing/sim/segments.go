package sim

import (
	"errors"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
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
