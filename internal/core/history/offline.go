package history

import (
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	offlineCacheSize = 64 << 20
	// maxOfflineTasks exceeds the tasks of all goroutines that read at once, each of which starts one load or batch.
	maxOfflineTasks = maxParallelReads << 10
)

// callerRunner is a Runner whose tasks run on the goroutines that wait.
type callerRunner chan func()

func (r callerRunner) StartTask(task func()) { r <- task }

func (r callerRunner) WaitUntilClosed(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case task := <-r:
			task()
		}
	}
}

// NewOfflineService returns a Service without peers, for a tool that uses only OpenBlocking and never calls Tick or Maintain.
func NewOfflineService(clusterID cluster.ID, limits Limits, store Store) *Service {
	return NewService(Config{
		ClusterID: clusterID, Limits: limits, CacheSize: offlineCacheSize, Store: store, Runner: make(callerRunner, maxOfflineTasks),
		Logger: slog.New(slog.DiscardHandler), ListPeers: func(cluster.Shard, uint64) []cluster.NodeID { return nil },
	})
}
