package checkpoint

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// While the first source fills its window with fast chunks, the other sources serve as helpers, with a window each. A helper
// that is slow gets no chunk for helperPause, so it cannot hold back a download.
const (
	helperPause = 30 * time.Second
	// maxBufferedChunks lets the first source continue while a more distant helper's chunk is on its way.
	maxBufferedChunks = 24
)

// listHelpers returns none for a download from a sibling, whose link is the operator's own.
func (f *Fetcher) listHelpers(now time.Duration, responsiveNodes []cluster.NodeID) []cluster.NodeID {
	if f.windowSize < maxWindowSize || f.sources[0].Operator() == f.UncountedOperator {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.sources[1:]), func(source cluster.NodeID) bool {
		return now < f.helpsAgainAt[source.Operator()-1] || !slices.Contains(responsiveNodes, source)
	})
}

// requestFromHelpers spreads the chunks that nobody has been asked for.
func (f *Fetcher) requestFromHelpers(now time.Duration, helpers []cluster.NodeID) {
	for _, helper := range helpers {
		freeCount := maxWindowSize
		for _, chunk := range f.window {
			if chunk.helper == helper && chunk.received == nil {
				freeCount--
			}
		}
		for _, chunk := range f.window {
			if freeCount > 0 && len(chunk.requestTimes) == 0 && chunk.received == nil {
				chunk.helper, freeCount = helper, freeCount-1
				f.requestChunk(now, chunk, helper)
			}
		}
	}
}

// reclaimChunks leaves the overdue chunks of helpers to the first source.
func (f *Fetcher) reclaimChunks(now time.Duration) {
	for _, chunk := range f.window {
		if chunk.helper != 0 && chunk.received == nil && (now-chunk.requestTimes[chunk.helper] >= chunkTimeout || !slices.Contains(f.sources, chunk.helper)) {
			f.pauseHelper(now, chunk.helper)
			chunk.reset()
		}
	}
}

func (d *download) pauseHelper(now time.Duration, helper cluster.NodeID) {
	d.helpsAgainAt[helper.Operator()-1] = now + helperPause
}
