package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// simulateUpload returns the time in which a chunkWindow commits size bytes over unlimited links. An entry commits in log order,
// after a round trip of 70 ms and a sync of minSyncTime to maxSyncTime, so the chunks add nothing to its latency.
func simulateUpload(size int, minSyncTime, maxSyncTime time.Duration) (now time.Duration) {
	var window chunkWindow
	var commitTimes []time.Duration
	random, appliedIndex := rand.New(rand.NewPCG(1, 2)), 0
	for remainingCount := size / logformat.ChunkSize; remainingCount > 0 || appliedIndex < len(commitTimes); now += replica.TickInterval {
		for appliedIndex < len(commitTimes) && commitTimes[appliedIndex] <= now {
			appliedIndex++
		}
		window.update(now, uint64(appliedIndex))
		for remainingCount > 0 && window.countDueChunks(now) > 0 {
			count := min(window.countDueChunks(now), remainingCount, entrySizeTarget/logformat.ChunkSize)
			syncTime := minSyncTime + time.Duration(random.Int64N(int64(maxSyncTime-minSyncTime)+1))
			commitTimes, remainingCount = append(commitTimes, now+70*time.Millisecond+syncTime), remainingCount-count
			window.addEntry(now, uint64(len(commitTimes)), count)
		}
	}
	return now
}

func TestVaryingSyncTimesDelayNoUploadBeyondItsTimeout(t *testing.T) {
	const size, maxSyncTime = 2_200_000, 140 * time.Millisecond
	const timeout = 2*time.Second + size/200_000*time.Second
	steadyTime, varyingTime := simulateUpload(size, maxSyncTime, maxSyncTime), simulateUpload(size, 5*time.Millisecond, maxSyncTime)
	if steadyTime > timeout {
		t.Fatalf("with syncs of %v the upload takes %v, expected at most %v", maxSyncTime, steadyTime, timeout)
	}
	var violation error
	if varyingTime > timeout {
		violation = fmt.Errorf("the upload takes %v with syncs of 5 to 140 ms and %v with 140 ms each, expected at most %v", varyingTime, steadyTime, timeout)
	}
	knownbug.ExpectFailure(t, violation)
}
