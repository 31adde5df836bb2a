package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	forecastInterval = time.Minute
	// A forecast uses the latest forecastWindow, which covers the daily cycles of the traffic and of an operator's cleanup.
	// There is none before minForecastWindow, which covers two archive runs at the default log_retention.
	forecastWindow    = 24 * time.Hour
	minForecastWindow = 2 * time.Hour
	// maxForecast is the time from which a disk counts as not filling.
	maxForecast = 10 * 365 * 24 * time.Hour
)

// A diskForecast extrapolates the free space of a file system. Only one goroutine may add samples.
type diskForecast struct {
	samples []spaceSample
	// secondsLeft is nil unless the free space is falling.
	secondsLeft atomic.Pointer[int64]
}

type spaceSample struct {
	time      time.Time
	freeBytes uint64
}

// addSample forgets the earlier samples if isCopying, because the growth of a rebuild does not continue.
func (f *diskForecast) addSample(now time.Time, freeBytes uint64, isCopying bool) {
	for len(f.samples) > 0 && (isCopying || now.Sub(f.samples[0].time) > forecastWindow) {
		f.samples = f.samples[1:]
	}
	f.samples = append(f.samples, spaceSample{now, freeBytes})
	var secondsLeft *int64
	if oldest, window := f.samples[0], now.Sub(f.samples[0].time); window >= minForecastWindow && oldest.freeBytes > freeBytes {
		if seconds := window.Seconds() * float64(freeBytes) / float64(oldest.freeBytes-freeBytes); seconds < maxForecast.Seconds() {
			secondsLeft = new(int64(seconds))
		}
	}
	f.secondsLeft.Store(secondsLeft)
}

func (n *Node) sampleFreeSpace(context.Context) error {
	free, _, err := readFreeSpace(unix.Statfs, n.settings.DataDir)
	if err != nil {
		return fmt.Errorf("read the free space of data_dir = %q: %w", n.settings.DataDir, err)
	}
	downloadCount, _ := n.set.EstimateDownloads()
	n.diskForecast.addSample(time.Now(), free+uint64(n.poolFiles.GetSize()), downloadCount > 0 || n.set.GetHistoryStatus().MissingCount > 0)
	return nil
}
