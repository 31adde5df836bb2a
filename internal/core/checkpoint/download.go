package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// A chunk is requested again after a timeout between these two. It follows the duration of recent chunks,
	// and doubles with each repetition, because the copies would otherwise fill a slow link.
	chunkTimeout    = time.Second
	maxChunkTimeout = 90 * time.Second
	// sourceTimeout is how long a source may take for a chunk before the next request goes to another one.
	sourceTimeout = 3 * time.Second
	// stallTimeout ends a download that receives nothing.
	stallTimeout = 4 * time.Minute
	// renewalInterval is below chunkTimeout, after which a source may evict an unused snapshot.
	renewalInterval = 500 * time.Millisecond
	// A chunk that arrives within fastChunkDuration lets one more be in flight, up to maxWindowSize. Any other resets that
	// number to one, so that a slow link has no longer queue than it must.
	fastChunkDuration = 400 * time.Millisecond
	maxWindowSize     = 4
)

// A pendingChunk has been requested, and is not written yet.
type pendingChunk struct {
	number uint64
	// requestTimes holds the time of the first request to each source.
	requestTimes map[cluster.NodeID]time.Duration
	// helper is the only source that was asked, or zero if the chunk is left to the first source.
	helper cluster.NodeID
	// received is nil until sender has sent it. It is not verified yet.
	received *peerproto.Chunk
	sender   cluster.NodeID
	// digest is nil until a background task has hashed received.
	digest *[sha256.Size]byte
}

// reset forgets all requests and any reply.
func (c *pendingChunk) reset() {
	*c = pendingChunk{number: c.number, requestTimes: map[cluster.NodeID]time.Duration{}}
}

// download is a Fetcher's state once three signed offers agree.
type download struct {
	receiver *receiver
	// sources starts with the node that gets the next request.
	sources []cluster.NodeID
	// window holds consecutive chunks after the writtenCount ones, which have writtenSize bytes.
	window                    []*pendingChunk
	writtenCount, writtenSize uint64
	// windowSize is the number of chunks that the first source may have in flight.
	windowSize   int
	helpsAgainAt [cluster.OperatorCount]time.Duration
	timeout      time.Duration
	// stallDeadline is zero from the arrival of a chunk until the next Tick that awaits one.
	stallDeadline time.Duration
	// isReplaying says that the spool may have the next chunk.
	isReplaying bool
	// isWriting says that background tasks own receiver, installation and spool.
	isWriting bool
}

func (f *Fetcher) startDownload(now time.Duration, offer *peerproto.CheckpointOffer, sources []cluster.NodeID) {
	f.download = download{receiver: newReceiver(offer, f.installation), sources: sources, windowSize: 1, timeout: chunkTimeout}
	f.nextPoll = now + renewalInterval
}

func (f *Fetcher) tickDownload(now time.Duration, responsiveNodes []cluster.NodeID) {
	if now >= f.nextPoll {
		f.nextPoll = now + renewalInterval
		for _, source := range f.sources {
			f.environment.Network.Send(source, f.environment.Shard, &peerproto.ChunkRequest{Index: f.GetIndex(), IsRenewal: true})
		}
	}
	if f.isReplaying {
		return
	}
	f.reclaimChunks(now)
	if len(f.listHelpers(now, responsiveNodes)) > 0 {
		f.extendWindow(maxBufferedChunks)
	} else {
		f.extendWindow(f.windowSize)
	}
	if f.requestFromFirstSource(now, responsiveNodes); f.state == Fetching {
		f.requestFromHelpers(now, f.listHelpers(now, responsiveNodes))
	}
}

func (f *Fetcher) requestFromFirstSource(now time.Duration, responsiveNodes []cluster.NodeID) {
	awaited := slices.DeleteFunc(slices.Clone(f.window), func(chunk *pendingChunk) bool { return chunk.received != nil || chunk.helper != 0 })
	if len(awaited) == 0 {
		return
	}
	if f.stallDeadline = cmp.Or(f.stallDeadline, now+stallTimeout); now >= f.stallDeadline {
		f.fail(fmt.Errorf("nothing arrived for %v at chunk %d of %d", stallTimeout, awaited[0].number, f.receiver.offer.ChunkCount))
		return
	}
	requestedAt, isRequested := awaited[0].requestTimes[f.sources[0]]
	isOverdue := isRequested && now >= f.deadline
	if isOverdue && now-requestedAt >= sourceTimeout {
		f.switchSource()
	}
	if (isOverdue || !isRequested) && !f.requestFirstChunk(now, awaited[0], isOverdue, responsiveNodes) {
		return
	}
	for _, chunk := range awaited[1:min(len(awaited), f.windowSize)] {
		if len(chunk.requestTimes) == 0 {
			f.requestChunk(now, chunk, f.sources[0])
		}
	}
}

func (f *Fetcher) extendWindow(length int) {
	for number := f.writtenCount + uint64(len(f.window)); len(f.window) < length && number < f.receiver.offer.ChunkCount; number++ {
		f.window = append(f.window, &pendingChunk{number: number, requestTimes: map[cluster.NodeID]time.Duration{}})
	}
}

// requestFirstChunk restarts the timeout. It reports false if no source is responsive.
func (f *Fetcher) requestFirstChunk(now time.Duration, chunk *pendingChunk, isOverdue bool, responsiveNodes []cluster.NodeID) bool {
	index := slices.IndexFunc(f.sources, func(source cluster.NodeID) bool { return slices.Contains(responsiveNodes, source) })
	if index < 0 {
		if len(responsiveNodes) >= cluster.Threshold && now >= f.stallDeadline-stallTimeout+sourceTimeout {
			f.fail(errors.New("its sources are unresponsive, and other nodes can sign a new one"))
		}
		return false
	}
	if isOverdue {
		f.timeout, f.windowSize = min(2*f.timeout, maxChunkTimeout), 1
		// The later requests are probably lost too, and each would otherwise wait for a doubled timeout.
		for _, later := range f.window[slices.Index(f.window, chunk)+1:] {
			if later.helper == 0 {
				clear(later.requestTimes)
			}
		}
	}
	f.deadline = now + f.timeout
	f.preferSource(index)
	f.requestChunk(now, chunk, f.sources[0])
	return true
}

func (d *download) preferSource(index int) {
	d.sources[0], d.sources[index] = d.sources[index], d.sources[0]
}

// switchSource alternates between the first two sources until the timeout is at its maximum. On a slow link, each source
// that is asked for a chunk adds a copy of it to the queue.
func (d *download) switchSource() {
	if d.timeout < maxChunkTimeout {
		d.preferSource(min(1, len(d.sources)-1))
	} else {
		d.preferSource(len(d.sources) - 1)
		slices.Reverse(d.sources[1:])
	}
}

func (f *Fetcher) requestChunk(now time.Duration, chunk *pendingChunk, source cluster.NodeID) {
	if _, isRequested := chunk.requestTimes[source]; !isRequested {
		chunk.requestTimes[source] = now
	}
	f.environment.Network.Send(source, f.environment.Shard, &peerproto.ChunkRequest{Index: f.GetIndex(), Number: chunk.number})
}

// HandleChunk takes a part of the checkpoint.
func (f *Fetcher) HandleChunk(now time.Duration, from cluster.NodeID, chunk *peerproto.Chunk) {
	sourceIndex := slices.Index(f.sources, from)
	chunkIndex := slices.IndexFunc(f.window, func(pending *pendingChunk) bool {
		_, isRequested := pending.requestTimes[from]
		return pending.number == chunk.Number && pending.received == nil && isRequested
	})
	switch maxSize := max(f.environment.ChunkSize, disk.MinIndexPartSize); {
	case f.state != Fetching || sourceIndex < 0 || chunk.Index != f.GetIndex():
	case chunk.IsMissing:
		f.dropSource(from, fmt.Errorf("node %v no longer has the checkpoint at index %d", from, chunk.Index))
	case chunkIndex < 0:
	case len(chunk.Data) > maxSize:
		f.dropSource(from, fmt.Errorf("node %v sent chunk %d with %d bytes, expected at most %d", from, chunk.Number, len(chunk.Data), maxSize))
	default:
		pending := f.window[chunkIndex]
		pending.sender, pending.received = from, chunk
		f.environment.Counters.ReceivedBytes.Add(uint64(len(chunk.Data)))
		if duration := now - pending.requestTimes[from]; pending.helper == 0 {
			f.preferSource(sourceIndex)
			f.recordChunkDuration(duration)
			f.deadline = now + f.timeout
		} else if duration > fastChunkDuration {
			f.pauseHelper(now, from)
		}
		f.environment.StartTask(func() {
			digest := ComputeDigest(chunk)
			f.environment.Post(func() {
				pending.digest = &digest
				f.writeNextChunk()
			})
		})
	}
}

// recordChunkDuration takes the time that the first source has taken for a chunk.
func (d *download) recordChunkDuration(duration time.Duration) {
	d.timeout, d.stallDeadline = min(max(2*duration, d.timeout/2, chunkTimeout), maxChunkTimeout), 0
	if d.windowSize = min(d.windowSize+1, maxWindowSize); duration > fastChunkDuration {
		d.windowSize = 1
	}
	if duration >= sourceTimeout {
		d.switchSource()
	}
}

func (f *Fetcher) dropSource(source cluster.NodeID, reason error) {
	if len(f.sources) > 0 && f.sources[0] == source {
		f.deadline = 0
	}
	if f.sources = slices.DeleteFunc(f.sources, func(node cluster.NodeID) bool { return node == source }); len(f.sources) == 0 {
		f.fail(reason)
	}
}
