package node

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
)

// maxRateSamples makes a transferRate the mean of two minutes, in which even a slow link delivers a chunk.
const maxRateSamples = int(2 * time.Minute / historyCheckInterval)

// A transferRate measures a copy from other nodes. Only one goroutine may add samples.
type transferRate struct {
	samples        []rateSample
	bytesPerSecond atomic.Uint64
}

type rateSample struct {
	time       time.Time
	copiedSize uint64
}

// addSample takes the bytes that the node has copied since its start.
func (r *transferRate) addSample(now time.Time, copiedSize uint64, isActive bool) {
	if !isActive {
		r.samples = r.samples[:0]
	}
	r.samples = append(r.samples[max(len(r.samples)-maxRateSamples, 0):], rateSample{now, copiedSize})
	r.bytesPerSecond.Store(uint64(float64(copiedSize-r.samples[0].copiedSize) / max(now.Sub(r.samples[0].time), time.Second).Seconds()))
}

// describeTransfer returns nil if missingSize is zero.
func (r *transferRate) describeTransfer(count int, missingSize uint64) *api.Transfer {
	if missingSize == 0 {
		return nil
	}
	transfer := &api.Transfer{Count: count, Bytes: int64(missingSize)}
	if rate := r.bytesPerSecond.Load(); rate > 0 {
		transfer.SecondsLeft = new(int64((missingSize + rate - 1) / rate))
	}
	return transfer
}

func (n *Node) describeTransfers(status *api.NodeStatus) {
	segments := n.set.GetHistoryStatus()
	status.MissingCheckpoints = n.checkpointRate.describeTransfer(n.set.EstimateDownloads())
	status.MissingHistory = n.segmentRate.describeTransfer(segments.MissingCount, uint64(segments.MissingSize))
	status.LostShards = n.set.ListLostShards()
	status.IsSiblingMissingHistory = n.set.IsSiblingMissingHistory()
}
