package checkpoint

import (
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
	// sourceTimeout is how long a source may take for a chunk before the next request goes to the other one.
	sourceTimeout = 3 * time.Second
	// stallTimeout ends a download that receives nothing.
	stallTimeout = 4 * time.Minute
	// renewalInterval is below chunkTimeout, after which a source may evict an unused snapshot.
	renewalInterval = 500 * time.Millisecond
	// sourceCount is below cluster.Threshold, so that some attempts leave out a signer that sends false chunks.
	sourceCount = 2
)

// A chunkSource is a node that has signed the checkpoint.
type chunkSource struct {
	node cluster.NodeID
	// requestedAt is the time of the first request to node for the current chunk, if isRequested is set.
	requestedAt time.Duration
	isRequested bool
}

// download is a Fetcher's state once three signed offers agree.
type download struct {
	receiver *receiver
	// sources starts with the one that gets the next request.
	sources []chunkSource
	request peerproto.ChunkRequest
	timeout time.Duration
	// stallDeadline is zero until the current chunk's first request is due.
	stallDeadline time.Duration
	// isWriting says that a background task owns receiver and installation.
	isWriting bool
}

func (f *Fetcher) startDownload(now time.Duration, offer *peerproto.CheckpointOffer, signers []cluster.NodeID) {
	f.download = download{receiver: newReceiver(offer, f.installation), request: peerproto.ChunkRequest{Index: offer.Index}, timeout: chunkTimeout}
	for i := range sourceCount {
		f.sources = append(f.sources, chunkSource{node: signers[(int(f.choice%uint64(len(signers)))+i)%len(signers)]})
	}
	f.deadline, f.nextPoll = now, now+renewalInterval
	f.tickDownload(now, signers)
}

func (f *Fetcher) tickDownload(now time.Duration, responsiveNodes []cluster.NodeID) {
	if now >= f.nextPoll {
		f.nextPoll = now + renewalInterval
		for _, source := range f.sources {
			f.environment.Network.Send(source.node, f.environment.Shard, &peerproto.ChunkRequest{Index: f.request.Index, IsRenewal: true})
		}
	}
	if f.isWriting || now < f.deadline {
		return
	}
	if f.stallDeadline == 0 {
		f.stallDeadline = now + stallTimeout
	}
	if now >= f.stallDeadline {
		f.fail(fmt.Errorf("nothing arrived for %v at byte %d of %d", stallTimeout, f.request.Offset, f.receiver.offer.Size))
		return
	}
	if first := f.sources[0]; first.isRequested && now-first.requestedAt >= sourceTimeout {
		slices.Reverse(f.sources)
	}
	if index := slices.IndexFunc(f.sources, func(s chunkSource) bool { return slices.Contains(responsiveNodes, s.node) }); index >= 0 {
		f.preferSource(index)
		f.requestChunk(now)
	} else if len(responsiveNodes) >= cluster.Threshold && now >= f.stallDeadline-stallTimeout+sourceTimeout {
		f.fail(errors.New("its sources are unresponsive, and other nodes can sign a new one"))
	}
}

func (d *download) preferSource(index int) {
	d.sources[0], d.sources[index] = d.sources[index], d.sources[0]
}

func (f *Fetcher) requestChunk(now time.Duration) {
	if slices.ContainsFunc(f.sources, func(s chunkSource) bool { return s.isRequested }) {
		f.timeout = min(2*f.timeout, maxChunkTimeout)
	}
	source, request := &f.sources[0], f.request
	if !source.isRequested {
		source.requestedAt, source.isRequested = now, true
	}
	f.deadline = now + f.timeout
	f.environment.Network.Send(source.node, f.environment.Shard, &request)
}

// HandleChunk takes the next part of the stream.
func (f *Fetcher) HandleChunk(now time.Duration, from cluster.NodeID, chunk *peerproto.Chunk) {
	index := slices.IndexFunc(f.sources, func(s chunkSource) bool { return s.node == from })
	switch {
	case f.state != Fetching || f.isWriting || index < 0 || chunk.Index != f.request.Index:
	case chunk.IsMissing:
		f.dropSource(now, index, fmt.Errorf("node %v no longer has the checkpoint at index %d", from, chunk.Index))
	case chunk.Offset != f.request.Offset || !f.sources[index].isRequested:
	// A source must send whole chunks, so it cannot prolong the fetch with small ones.
	case uint64(len(chunk.Data)) != min(f.receiver.offer.Size-chunk.Offset, uint64(f.environment.ChunkSize)):
		f.dropSource(now, index, fmt.Errorf("node %v sent a chunk with the wrong size %d at offset %d", from, len(chunk.Data), chunk.Offset))
	default:
		duration := now - f.sources[index].requestedAt
		f.timeout, f.stallDeadline = min(max(2*duration, f.timeout/2, chunkTimeout), maxChunkTimeout), 0
		if f.preferSource(index); duration >= sourceTimeout {
			slices.Reverse(f.sources)
		}
		for i := range f.sources {
			f.sources[i].isRequested = false
		}
		f.writeChunk(now, from, chunk)
	}
}

func (f *Fetcher) dropSource(now time.Duration, index int, reason error) {
	if index == 0 {
		f.deadline = now
	}
	if f.sources = slices.Delete(f.sources, index, index+1); len(f.sources) == 0 {
		f.fail(reason)
	}
}

func (f *Fetcher) writeChunk(now time.Duration, from cluster.NodeID, chunk *peerproto.Chunk) {
	f.isWriting = true
	f.environment.StartTask(func() {
		isComplete, err := f.receiver.write(chunk.Data)
		f.environment.Post(func() {
			f.isWriting = false
			switch {
			case errors.Is(err, errBadStream):
				f.fail(fmt.Errorf("after a chunk from node %v: %w", from, err))
			case errors.Is(err, disk.ErrNoSpace):
				f.fail(err)
			case err != nil:
				f.err = err
				f.fail(err)
			case isComplete:
				f.state = Verified
			default:
				f.request.Offset, f.request.Cursor = chunk.Offset+uint64(len(chunk.Data)), chunk.Next
				f.deadline = now // Tick sends the request, so that its timeout excludes this write.
			}
		})
	})
}
