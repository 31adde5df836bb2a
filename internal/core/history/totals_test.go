package history

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var allPayees = paymentindex.Range{
	Lower: paymentindex.MakeTerm(1, paymentindex.ByPayee, nil), Upper: paymentindex.MakeTerm(1, paymentindex.ByPayee+1, nil), MaxCount: math.MaxInt32,
}

func (r *indexedReplica) selectFrom(first uint64) []paymentindex.Entries {
	return must(r.newSnapshot(loadAwaited).SelectEntries(allPayees, first, r.cluster.eventCounts[1], func() bool { return false }))
}

// checkSum requires that tables hold exactly the latest payments of business 1, from first or earlier.
func (r *indexedReplica) checkSum(t *testing.T, tables []paymentindex.Entries, first uint64) {
	t.Helper()
	var days []paymentindex.DayTotals
	for _, entry := range slices.Concat(tables...) {
		days = entry.AddDays(days, 0, 1)
	}
	sum, last := days[0].Describe().Purchases, r.cluster.eventCounts[1]
	if skippedCount := last - sum.Count; skippedCount >= first || sum.Amount != api.Amount(last*(last+1)/2-skippedCount*(skippedCount+1)/2) {
		t.Fatalf("the sum is %+v, expected that of the sequences from %d or earlier to %d", sum, first, last)
	}
}

// Each call is late after one chunk of the events in the state, so a retry needs the earlier work from the cache.
func TestRetriesOfTotalsEndWithASmallCache(t *testing.T) {
	slowtest.SkipIfShort(t)
	const chunkCount = 3
	r := newIndexedReplica(StandardLimits)
	for r.cluster.eventCounts[1] <= chunkCount*largeChunkSize {
		r.addPayments(1000)
	}
	retryTotals := func(cacheSize int) (err error) {
		r.cache = newPartCache(cacheSize)
		for i := range 3 * chunkCount {
			tables, selectErr := r.newSnapshot(loadAwaited).SelectEntries(allPayees, 1, r.cluster.eventCounts[1], func() bool { return true })
			if err = selectErr; !errors.Is(err, paymentindex.ErrNotIndexed) {
				r.checkSum(t, must(tables, err), 1)
				break
			}
			for page := range minCachedCount { // Other calls use the cache too.
				r.cachePart(partID{index: i*minCachedCount + page}, new(part))
			}
		}
		return err
	}
	if err := retryTotals(200 << 10); err != nil {
		t.Errorf("with a cache that holds all payees once, the last retry returned %v", err)
	}
	knownbug.ExpectFailure(t, retryTotals(50<<10))
}

// Segments and their merged tables appear while a running total holds the same events.
func TestRunningTotalAndTablesCoverEachEventOnce(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 400, PageSize: 400, MinAge: 60 * time.Millisecond})
	r.payeeCount = 40
	for range 100 {
		r.addPayments(2 + r.cluster.random.IntN(15))
		r.evictAll()
		r.waitForIndexes(t)
		count := r.cluster.eventCounts[1]
		first := []uint64{1, count - min(count-1, r.cluster.random.Uint64N(80))}[r.cluster.random.IntN(2)]
		r.checkSum(t, r.selectFrom(first), first)
	}
}

func TestOlderSnapshotIgnoresALaterRunningTotal(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 400, PageSize: 400, MinAge: 20 * time.Millisecond})
	r.addPayments(100)
	older, count := r.newSnapshot(loadAwaited), r.cluster.eventCounts[1]
	r.evictAll()
	for _, s := range []*snapshot{r.newSnapshot(loadAwaited), older} {
		r.checkSum(t, must(s.SelectEntries(allPayees, 1, count, func() bool { return false })), 1)
	}
}

func TestRunningTotalThatStartsWithinASegmentIsNotJoinedWithTables(t *testing.T) {
	for first := uint64(10); first < 13; first++ {
		r := newIndexedReplica(Limits{SegmentSize: 1000, PageSize: 1000, MinAge: 60 * time.Millisecond})
		r.addPayments(100)
		r.checkSum(t, r.selectFrom(first), first)
		r.evictAll()
		r.checkSum(t, r.selectFrom(1), 1)
	}
}
