package history

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// An indexedReplica holds payments of two businesses. The sequence of a payment determines its wallet, agent and payee.
type indexedReplica struct {
	*testReplica
	indexes                 historytest.Store
	limits                  Limits
	walletCount, payeeCount uint64
}

func newIndexedReplica(limits Limits) *indexedReplica {
	r := &indexedReplica{testReplica: newTestCluster(1, 1).replicas[0], limits: limits, walletCount: 7, payeeCount: 1000}
	r.restart()
	return r
}

func (r *indexedReplica) restart() {
	r.State = NewService(Config{
		Limits: r.limits, CacheSize: 64 << 20, Store: &r.store, Indexes: &r.indexes, Runner: r.cluster,
		Logger: slog.New(slog.DiscardHandler), ListPeers: func(cluster.Shard, uint64) []cluster.NodeID { return nil },
	}).Open(0, r.disk.State())
}

func makePayee(index uint64) api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: sha256.Sum256(fmt.Append(nil, "payee", index))}
}

// addPayments gives business 2 a tenth of them. Each is a millisecond after the previous one.
func (r *indexedReplica) addPayments(count int) {
	c := r.cluster
	var records []keyValue
	for range count {
		business := 1 + c.random.IntN(10)/9
		c.eventCounts[business]++
		c.meta.Head.Time++
		sequence, now := c.eventCounts[business], c.meta.Head.Time
		wallet := fmt.Sprint("agent-", sequence%r.walletCount)
		event := record.Event{Time: now, Payment: &record.Payment{
			Wallet: wallet, RequestID: fmt.Sprintf("order-%x", c.random.Uint64()), Status: api.StatusSigned, Agent: sha256.Sum256([]byte(wallet)),
			Intent: api.Intent{Payee: makePayee(sequence % r.payeeCount), Amount: api.Amount(sequence)}, CreatedAt: now, EvaluatedAt: now, DecidedAt: now,
			CompactTransaction: append([]byte{1}, make([]byte, 32)...), Signature: c.drawBytes(64),
		}}
		event.Payment.Submitter = event.Payment.Agent
		records = append(records, keyValue{makeEventKey(uint32(business), sequence), event.Encode()})
	}
	c.meta.Head.Index++
	writeRecords(r, append(records, keyValue{[]byte{state.PrefixMetadata}, c.meta.Append(nil)}))
}

func (r *indexedReplica) waitForIndexes(t testing.TB) {
	t.Helper()
	for tickCount := 0; r.cluster.runTicks(3).UnindexedCount > 0; tickCount++ {
		if tickCount == 2000 {
			t.Fatalf("%d tables remain unindexed", len(r.unindexed))
		}
	}
}

// checkQueries finds all payments of one payee, and sums all of business 1. It returns the number of waits of each.
func (r *indexedReplica) checkQueries(t testing.TB, payee uint64) (searchWaitCount, totalsWaitCount int) {
	t.Helper()
	s, count := r.newSnapshot(loadAwaited), r.cluster.eventCounts[1]
	var actual, expected []uint64
	for sequence := count; sequence > 0; sequence-- {
		if sequence%r.payeeCount == payee {
			expected = append(expected, sequence)
		}
	}
	search := s.StartSearch([]paymentindex.Term{paymentindex.MakeTerm(1, paymentindex.ByPayee, paymentindex.EncodePayee(makePayee(payee)))}, count, true)
	for remaining := count; remaining > 0; {
		found, next, err := search()
		if actual = append(actual, found...); err != nil || next >= remaining {
			t.Fatalf("a step from %d returned %d and error %v", remaining, next, err)
		}
		remaining = next
	}
	searchWaitCount = s.GetLoadCount()
	var days []paymentindex.DayTotals
	selected := paymentindex.Range{Lower: paymentindex.MakeTerm(1, paymentindex.ByAgent, nil), Upper: paymentindex.MakeTerm(1, paymentindex.ByAgent+1, nil), MaxCount: math.MaxInt32}
	for _, entry := range slices.Concat(must(s.SelectEntries(selected, 1, count, func() bool { return false }))...) {
		days = entry.AddDays(days, 0, 1)
	}
	if sum := days[0].Describe().Purchases; !slices.Equal(actual, expected) || sum != (api.PaymentSum{Count: count, Amount: api.Amount(count * (count + 1) / 2)}) {
		t.Fatalf("found %v and the sum %+v, expected %v and that of %d payments", actual, sum, expected, count)
	}
	return searchWaitCount, s.GetLoadCount() - searchWaitCount
}

func TestWaitsOfQueriesDoNotGrowWithTheSegments(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newIndexedReplica(Limits{SegmentSize: 400, PageSize: 400})
	r.payeeCount = 3000
	for _, count := range []int{1000, 9000} {
		r.addPayments(count)
		r.evictAll()
		r.waitForIndexes(t)
		r.restart()
		if searchWaitCount, totalsWaitCount := r.checkQueries(t, 5); searchWaitCount > 8 || totalsWaitCount > 1 {
			t.Errorf("with %d segments, the search waited %d times and the totals %d", len(r.store.ListNames()), searchWaitCount, totalsWaitCount)
		}
	}
	if name := r.indexes.ListNames()[len(r.indexes.ListNames())-1]; name[len(formatIndexPrefix(cluster.ID{}, 0))] != '3' {
		t.Errorf("the last table is %s, expected one of level 3", name)
	}
}

func TestQueriesCoverTheEventsInTheStateOnce(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 300 << 10, PageSize: 8 << 10, MinAge: 20 * time.Second})
	for _, count := range []int{900, 18_000, 21_000} {
		r.addPayments(count)
		r.checkQueries(t, 24)
		r.evictAll()
		r.checkQueries(t, 24)
	}
}

// A recovery can drop segments, and give their numbers to others.
func TestTablesOfAnotherLogAreNotRead(t *testing.T) {
	limits := Limits{SegmentSize: 400, PageSize: 400}
	dropped, r := newIndexedReplica(limits), newIndexedReplica(limits)
	dropped.payeeCount = 3
	dropped.addPayments(100)
	dropped.evictAll()
	dropped.waitForIndexes(t)
	r.addPayments(100)
	r.evictAll()
	r.waitForIndexes(t)
	for _, name := range dropped.indexes.ListNames() {
		mustSucceed(r.indexes.Put(name, dropped.indexes.GetObject(name)))
	}
	r.checkQueries(t, 2)
}

func TestOneLostTableMakesTheReplicaRebuildAll(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 400, PageSize: 400})
	r.indexes.WriteErr = errStoreDown
	r.addPayments(100)
	r.evictAll()
	if status := r.cluster.runTicks(5); status.UnindexedCount <= len(r.store.ListNames()) {
		t.Fatalf("%d tables are unindexed while none can be written, expected more than the %d segments", status.UnindexedCount, len(r.store.ListNames()))
	}
	r.indexes.WriteErr, r.config.Limits.MinAge = nil, 200*time.Millisecond // No regular listing follows within the test.
	r.waitForIndexes(t)
	names := r.indexes.ListNames()
	r.indexes.DeleteAll()
	s := r.newSnapshot(loadAwaited)
	if _, _, err := s.StartSearch([]paymentindex.Term{paymentindex.MakeTerm(1, paymentindex.ByWallet, []byte("agent-1"))}, must(s.CountEvictedEvents(1)), false)(); err == nil {
		t.Error("a search that may not scan succeeded without tables")
	}
	if r.cluster.runTicks(60); !slices.Equal(r.indexes.ListNames(), names) {
		t.Errorf("the store has %d tables, expected all %d", len(r.indexes.ListNames()), len(names))
	}
}

func TestSaturatedNodeIndexesSlowlyUntilAQueryWaits(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 100 << 10, PageSize: 8 << 10})
	r.config.GetSpareFraction = func() float64 { return 1.0 / 16 }
	r.addPayments(14_000)
	r.evictAll()
	segmentCount := len(r.store.ListNames())
	if r.cluster.runTicks(50); len(r.indexes.ListNames()) == 0 || len(r.indexes.ListNames()) > segmentCount/2 {
		t.Fatalf("%d tables of %d segments exist after a second, expected a few", len(r.indexes.ListNames()), segmentCount)
	}
	r.checkQueries(t, 1)
	if status := r.cluster.runTicks(150); status.UnindexedCount > 0 {
		t.Errorf("%d tables are unindexed three seconds after a query", status.UnindexedCount)
	}
}

// stalledRunner runs no task, and lets hedgeDelay pass in each wait.
type stalledRunner struct {
	*Service
	taskCount int
}

func (r *stalledRunner) StartTask(func()) { r.taskCount++ }

func (r *stalledRunner) WaitUntilClosed(done <-chan struct{}) {
	r.Tick(r.now + hedgeDelay)
	<-done
}

func TestStalledStoreDelaysOnlyOneBatch(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 400, PageSize: 400})
	r.addPayments(20)
	r.evictAll()
	runner := &stalledRunner{Service: r.Service}
	r.config.Runner = runner
	for range 3 {
		r.newSnapshot(loadAwaited).PrefetchEvents(1, []uint64{1, 9})
	}
	if runner.taskCount != 2 {
		t.Errorf("three prefetches started %d reads, expected the 2 of the first", runner.taskCount)
	}
}

func TestBoundariesNeedNoReadsOfCommittedEvents(t *testing.T) {
	r := newIndexedReplica(Limits{SegmentSize: 100 << 10, PageSize: 8 << 10})
	r.addPayments(100)
	r.restart()
	counting := &eventCounter{State: r.State.State}
	r.State.State = counting
	const searchCount, businessCount = 10, 2
	for range searchCount {
		r.addPayments(20)
		r.evictAll()
	}
	if maxCount := 100 + searchCount*businessCount; counting.count > maxCount {
		t.Errorf("the searches read %d events, expected at most %d: those from before the restart, and each business's first", counting.count, maxCount)
	}
	r.addPayments(1000)
	r.evictAll()
	evictedCount := must(r.newSnapshot(loadAwaited).CountEvictedEvents(1)) + must(r.newSnapshot(loadAwaited).CountEvictedEvents(2))
	if evictedCount == 0 || r.sizes.count != 1300-int(evictedCount) {
		t.Errorf("the sizes of %d events are known after the eviction of %d of 1300", r.sizes.count, evictedCount)
	}
}

// BenchmarkIndexing reports what the tables of 16 standard segments and their parent cost for each payment.
func BenchmarkIndexing(b *testing.B) {
	for _, counts := range [][2]uint64{{100, 100}, {5000, 40_000}, {5000, 1 << 40}} {
		b.Run(fmt.Sprintf("wallets=%d,payees=%d", counts[0], counts[1]), func(b *testing.B) {
			r := newIndexedReplica(StandardLimits)
			r.walletCount, r.payeeCount = counts[0], counts[1]
			for len(r.store.ListNames()) < indexFanout {
				r.addPayments(5000)
				r.evictAll()
			}
			s, segments := r.newSnapshot(loadAwaited), must(r.ListSegments())
			paymentCount, pages := float64(must(s.CountEvictedEvents(1))+must(s.CountEvictedEvents(2))), make([][][]byte, indexFanout)
			for i := range pages {
				pages[i] = must(r.readOwnPages(segments[i]))
			}
			r.IndexedBytes.Store(0)
			for b.Loop() {
				for i := range pages {
					mustSucceed(r.indexSegment(segments[i], pages[i]))
				}
				must(r.buildIndex(indexNode{level: 1}))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/paymentCount, "ns/payment")
			b.ReportMetric(float64(r.IndexedBytes.Load())/float64(b.N)/paymentCount, "bytes/payment")
		})
	}
}
