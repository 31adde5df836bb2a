package checkpoint

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// scanCounter counts the scans of a snapshot.
type scanCounter struct {
	disk.Snapshot
	count int
}

func (c *scanCounter) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	c.count++
	return c.Snapshot.Scan(lower, upper, descending, visit)
}

func TestOversizedRecordIsTransferredWithFewReads(t *testing.T) {
	slowtest.SkipIfShort(t)
	state := memorydisk.New().State()
	batch := state.NewBatch()
	batch.SetShared([]byte("key"), make([]byte, 65<<20))
	mustSucceed(batch.Commit())
	x := newTransfer(1<<20, state, state, state)
	x.fetcher.installation = acceptingInstallation{}
	served := x.sources[x.nodes[0]].snapshots[0]
	counter := &scanCounter{Snapshot: served.state}
	served.content.state = history.NewLiveState(counter, history.StandardLimits)
	if result := x.run(); result != Verified || counter.count == 0 || counter.count > 4 {
		t.Errorf("state is %d with failure %v after %d scans, expected Verified after 1 to 4", result, x.fetcher.GetFailure(), counter.count)
	}
}

// newLongState returns a state whose stream has about 3,000 bytes.
func newLongState() disk.State {
	state := memorydisk.New().State()
	batch := state.NewBatch()
	for i := range 70 {
		batch.Set([]byte{'k', byte(i)}, make([]byte, i))
	}
	mustSucceed(batch.Commit())
	return state
}

// runWithDelays is run on a link that delivers each chunk at the time that getArrival returns. It
// returns the number of chunks that were sent.
func (x *transfer) runWithDelays(getArrival func(from cluster.NodeID) time.Duration) (state State, sentCount int) {
	var deliveries []func() (isDelivered bool)
	x.rewrite = func(from cluster.NodeID, message peerproto.Message) bool {
		chunk, isChunk := message.(*peerproto.Chunk)
		if isChunk {
			sentCount++
			arrival := getArrival(from)
			deliveries = append(deliveries, func() bool {
				if x.now >= arrival {
					x.fetcher.HandleChunk(x.now, from, chunk)
				}
				return x.now >= arrival
			})
		}
		return !isChunk
	}
	x.beforeTick = func() {
		deliveries = slices.DeleteFunc(deliveries, func(deliver func() bool) bool { return deliver() })
	}
	state = x.run()
	return state, sentCount
}

func TestSlowLinkCarriesFewDuplicates(t *testing.T) {
	state := newLongState()
	// Eight fetches of 1 MiB chunks at 10 Mbit/s take 7 s for each chunk.
	for _, chunkDuration := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 7 * time.Second, 15 * time.Second} {
		x, linkFreeAt := newTransfer(64, state, state, state), time.Duration(0)
		result, sentCount := x.runWithDelays(func(cluster.NodeID) time.Duration {
			linkFreeAt = max(linkFreeAt, x.now) + chunkDuration
			return linkFreeAt
		})
		if limit := int(x.fetcher.receiver.offer.Size/64) + 10; result != Verified || sentCount > limit {
			t.Errorf("at %v for each chunk: state is %d with failure %v after %d chunks, expected Verified after at most %d",
				chunkDuration, result, x.fetcher.GetFailure(), sentCount, limit)
		}
	}
}

// queuedEndpoint drops redundant chunks, as a node's network does.
type queuedEndpoint struct {
	endpoint
	countQueuedBytes func() int
}

func (e queuedEndpoint) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	if chunk, isChunk := message.(*peerproto.Chunk); !isChunk || !chunk.IsRedundant(e.countQueuedBytes()) {
		e.endpoint.Send(to, shard, message)
	}
}

// Eight fetches of 1 MiB chunks at 2 Mbit/s take about 40 s for each chunk.
func TestQueuedChunkIsNotSentAgain(t *testing.T) {
	const chunkSize, chunkDuration = 256, 40 * time.Second
	state := newLongState()
	x, linkFreeAt, lastArrivals := newTransfer(chunkSize, state, state, state), time.Duration(0), map[cluster.NodeID]time.Duration{}
	for node, source := range x.sources {
		source.environment.Network = queuedEndpoint{endpoint{x, node}, func() int {
			return chunkSize * int((lastArrivals[node]-x.now+chunkDuration-1)/chunkDuration)
		}}
	}
	result, sentCount := x.runWithDelays(func(from cluster.NodeID) time.Duration {
		linkFreeAt = max(linkFreeAt, x.now) + chunkDuration
		lastArrivals[from] = linkFreeAt
		return linkFreeAt
	})
	if limit := int(x.fetcher.receiver.offer.Size/chunkSize) + 3; result != Verified || sentCount > limit {
		t.Errorf("state is %d with failure %v after %d chunks, expected Verified after at most %d", result, x.fetcher.GetFailure(), sentCount, limit)
	}
}

func TestSlowSourceIsReplaced(t *testing.T) {
	state := newLongState()
	for _, delay := range []time.Duration{sourceTimeout, time.Hour} {
		x := newTransfer(64, state, state, state)
		result, _ := x.runWithDelays(func(from cluster.NodeID) time.Duration {
			if from == x.nodes[0] {
				return x.now + delay
			}
			return x.now
		})
		if result != Verified || x.now > 15*time.Second {
			t.Errorf("with a delay of %v: state is %d after %v", delay, result, x.now)
		}
	}
}

func TestDownloadResumesAtItsOffsetOrFailsSoon(t *testing.T) {
	state := newLongState()
	restartSources := func(count int) func(*transfer) {
		return func(x *transfer) {
			for _, node := range x.nodes[:count] {
				mustSucceed(x.sources[node].Close())
			}
		}
	}
	for name, c := range map[string]struct {
		interrupt func(*transfer)
		expected  State
	}{
		"an outage":              {func(x *transfer) { x.now += minResumeDuration }, Verified},
		"the loss of one source": {func(x *transfer) { x.nodes = x.nodes[1:] }, Verified},
		"a restart of two sources and the loss of the third": {func(x *transfer) {
			restartSources(2)(x)
			x.nodes = slices.Delete(x.nodes, 2, 3)
		}, Failed},
		"a restart of one source":  {restartSources(1), Verified},
		"a restart of two sources": {restartSources(2), Verified},
		"a restart of all sources": {restartSources(3), Failed},
	} {
		x, resumedAt := newTransfer(64, state, state, state, state), time.Duration(0)
		x.beforeTick = func() {
			if x.fetcher.writtenSize > 500 && resumedAt == 0 {
				c.interrupt(x)
				resumedAt = x.now
			}
		}
		result := x.run()
		if result != c.expected || x.now-resumedAt > 10*time.Second || result == Verified && !slices.Equal(x.installed.records, listRecords(state)) {
			t.Errorf("%v after %s, state is %d with failure %v, expected %d", x.now-resumedAt, name, result, x.fetcher.GetFailure(), c.expected)
		}
	}
}

func TestLeavingSourceWaitsOnlyForTheLease(t *testing.T) {
	state := drawState(1, 6)
	x := newTransfer(64, state, state, state)
	if source := x.sources[x.nodes[0]]; x.run() != Verified || source.ReleaseUnused(x.now) || !source.ReleaseUnused(x.now+leaseDuration) {
		t.Error("the snapshot was not kept for exactly its lease")
	}
}

func TestFailureNamesTheNodesOfDifferingDigests(t *testing.T) {
	x := newTransfer(64, drawState(3, 4), drawState(3, 4), drawState(4, 4))
	if x.run() != Failed || strings.Count(x.fetcher.GetFailure().Error(), "has digest") != 3 {
		t.Errorf("failure is %v, expected three digests", x.fetcher.GetFailure())
	}
}

func TestLongRoundTripHasSeveralChunksInFlight(t *testing.T) {
	const roundTrip = 3 * pollInterval
	state, random := newLongState(), rand.New(rand.NewPCG(1, 0))
	x := newTransfer(64, state, state, state)
	result, sentCount := x.runWithDelays(func(cluster.NodeID) time.Duration {
		return x.now + roundTrip - time.Duration(random.IntN(2))*pollInterval
	})
	chunkCount := int(x.fetcher.receiver.offer.Size+63) / 64
	if limit := time.Duration(chunkCount) * roundTrip / 2; result != Verified || x.now > limit || sentCount != chunkCount || !slices.Equal(x.installed.records, listRecords(state)) {
		t.Errorf("state is %d after %v and %d chunks, expected Verified within %v and %d chunks", result, x.now, sentCount, limit, chunkCount)
	}
}

func TestChunkRequestsAreBoundedAndAwaitTheDigest(t *testing.T) {
	x := newTransfer(64, newLongState())
	source := x.sources[x.nodes[0]]
	for _, expectedCount := range []uint64{0, maxWindowSize} {
		for _, number := range []uint64{1000, math.MaxUint64, 0, 0, 1, 2, 3, 4, 5} {
			source.HandleChunkRequest(0, cluster.NewNodeID(5, 1), &peerproto.ChunkRequest{Index: checkpointIndex, Number: number})
		}
		if x.drainTasks(); source.environment.Counters.SentBytes.Load() != 64*expectedCount {
			t.Errorf("sent %d bytes, expected %d chunks", source.environment.Counters.SentBytes.Load(), expectedCount)
		}
	}
}

func TestSiblingIsTheSourceOnlyOfTheSignedState(t *testing.T) {
	state := newLongState()
	for name, c := range map[string]struct {
		states                []disk.State
		hashingDuration       time.Duration
		isVerified, isSending bool
	}{
		"the same state":      {[]disk.State{state, state, state, state}, 0, true, true},
		"a late digest":       {[]disk.State{state, state, state, state}, time.Second, true, true},
		"no digest":           {[]disk.State{state, state, state, state}, time.Hour, true, false},
		"another state":       {[]disk.State{drawState(1, 6), state, state, state}, 0, true, false},
		"two other operators": {[]disk.State{state, state, state}, 0, false, false},
	} {
		x := newTransfer(64, c.states...)
		x.fetcher.UncountedOperator, x.fetcher.UsesSibling = 1, true
		x.rewrite = func(from cluster.NodeID, message peerproto.Message) bool {
			if offer, isOffer := message.(*peerproto.CheckpointOffer); isOffer && from == x.nodes[0] && x.now < c.hashingDuration {
				*offer = makeOfferWithoutLog(offer.Index)
			}
			return true
		}
		result := x.run()
		sentSize, receivedSize := x.sources[x.nodes[0]].environment.Counters.SentBytes.Load(), x.fetcher.environment.Counters.ReceivedBytes.Load()
		if (result == Verified) != c.isVerified || (sentSize > 0) != c.isSending || c.isSending && sentSize != receivedSize {
			t.Errorf("%s: state is %d, and the sibling sent %d of %d bytes", name, result, sentSize, receivedSize)
		}
	}
}

func TestLostWindowCostsOneTimeout(t *testing.T) {
	state := newLongState()
	measureDuration := func(lossCount int) time.Duration {
		x := newTransfer(64, state, state, state)
		x.rewrite = func(_ cluster.NodeID, message peerproto.Message) bool {
			if chunk, isChunk := message.(*peerproto.Chunk); isChunk && chunk.Number >= 8 && lossCount > 0 {
				lossCount--
				return false
			}
			return true
		}
		if result := x.run(); result != Verified || lossCount > 0 {
			t.Fatalf("state is %d with %d losses left, expected Verified and none", result, lossCount)
		}
		return x.now
	}
	if delay := measureDuration(maxWindowSize) - measureDuration(0); delay > 2*chunkTimeout {
		t.Errorf("%d lost chunks cost %v, expected at most %v", maxWindowSize, delay, 2*chunkTimeout)
	}
}

// newIndexTransfer has about 250 chunks.
func newIndexTransfer() (x *transfer, expected []string) {
	state := addHashedKeys(newLongState(), 1, 500, 0)
	return newTransfer(64, state, state, state), listRecords(state)
}

func TestFastDownloadUsesAllSigners(t *testing.T) {
	x, expected := newIndexTransfer()
	result, sentCount := x.runWithDelays(func(cluster.NodeID) time.Duration { return x.now })
	if offer := x.fetcher.receiver.offer; result != Verified || !slices.Equal(x.installed.records, expected) || uint64(sentCount) != offer.ChunkCount {
		t.Fatalf("state is %d after %d of %d chunks", result, sentCount, offer.ChunkCount)
	}
	for node, source := range x.sources {
		if size := source.environment.Counters.SentBytes.Load(); size < x.fetcher.writtenSize/4 {
			t.Errorf("node %v sent %d of %d bytes, expected at least a quarter", node, size, x.fetcher.writtenSize)
		}
	}
}

func TestSlowHelpersCostLittleTime(t *testing.T) {
	alone, _ := newIndexTransfer()
	alone.runWithDelays(func(cluster.NodeID) time.Duration {
		alone.fetcher.sources = alone.fetcher.sources[:1]
		return alone.now
	})
	for _, delay := range []time.Duration{fastChunkDuration + pollInterval, chunkTimeout - pollInterval, time.Hour} {
		x, expected := newIndexTransfer()
		result, _ := x.runWithDelays(func(from cluster.NodeID) time.Duration {
			if from != x.nodes[0] {
				return x.now + delay
			}
			return x.now
		})
		if result != Verified || !slices.Equal(x.installed.records, expected) || x.now > alone.now+2*chunkTimeout {
			t.Errorf("with a delay of %v: state is %d after %v, and one source takes %v", delay, result, x.now, alone.now)
		}
	}
}

func TestIndexArrivesDespiteRandomLossesDelaysAndLies(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		x, expected := newIndexTransfer()
		var delayed []func()
		x.rewrite = func(from cluster.NodeID, message peerproto.Message) bool {
			chunk, isChunk := message.(*peerproto.Chunk)
			switch draw := random.IntN(60); {
			case !isChunk || draw > 2:
			case draw == 2:
				delayed = append(delayed, func() { x.fetcher.HandleChunk(x.now, from, chunk) })
				return false
			case draw == 1 && from != x.nodes[seed%3]:
				chunk.NextDigest[0]++
			default:
				return false
			}
			return true
		}
		x.beforeTick = func() {
			if len(delayed) > 0 && random.IntN(8) == 0 {
				delayed[0]()
				delayed = delayed[1:]
			}
		}
		if result := x.run(); result != Verified || !slices.Equal(x.installed.records, expected) {
			t.Errorf("seed %d: state is %d with failure %v", seed, result, x.fetcher.GetFailure())
		}
	}
}
