package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

var (
	errReplaced        = errors.New("the peer opened a new connection")
	errClosing         = errors.New("this node is shutting down")
	errActivated       = errors.New("this node activated a key epoch during the handshake")
	errQueueFull       = errors.New("the send queue is full")
	errMessageTooLarge = fmt.Errorf("a message exceeds %d bytes", MaxMessageSize)
	errMemoryExhausted = fmt.Errorf("the links to this operator hold more than %d bytes", maxOperatorMemory)
)

var lastConnectionID atomic.Uint64

// link is one established connection, with a reader and a writer goroutine.
type link struct {
	connection
	id     Link
	memory *quota
	loss   lossMeter
	// provedEpoch is id.KeyEpoch for other goroutines than the reader.
	provedEpoch atomic.Uint32

	// ctx ends, with the reason as its cause, when the link starts to close.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// finished is closed after the handler's last call.
	finished chan struct{}

	// needsFlush is set from the first Send into an empty queue until the next Flush.
	needsFlush atomic.Bool
	wake       chan struct{}

	mutex    sync.Mutex // Guards the fields below.
	queue    frameBuffer
	reserved int // The part of queue that counts towards memory.
	isClosed bool
}

// runLink serves a connection until it ends. It replaces the lane's previous link, which the peer
// has evidently given up.
func (t *Transport) runLink(c connection, peer cluster.NodeID, lane Lane) {
	peerState := c.epoch.getPeer(peer, c.peerEpoch)
	instance := &peerState.instance
	if !instance.acquire(c.peerInstance) { // Another process has completed its handshake in the meantime.
		c.socket.Close()
		return
	}
	defer instance.release()
	l := &link{connection: c, memory: t.getMemoryQuota(peer), finished: make(chan struct{}), wake: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(l.ctx, func() { c.socket.Close() })
	defer close(l.finished)
	defer context.AfterFunc(t.ctx, func() { time.AfterFunc(drainTimeout, func() { l.cancel(errClosing) }) })()

	state := &peerState.lanes[lane]
	if previous := state.latest.Swap(l); previous != nil {
		previous.cancel(errReplaced)
		<-previous.finished
	}
	c.socket.enableBuffering()
	l.id = Link{Peer: peer, Lane: lane, ConnectionID: lastConnectionID.Add(1), KeyEpoch: c.peerEpoch}
	l.provedEpoch.Store(uint32(c.peerEpoch))
	var writer sync.WaitGroup
	writer.Go(func() { t.writeFrames(l) })

	t.updateLinks(func(links []*link) []*link {
		if t.epoch.Load() != c.epoch {
			l.cancel(errActivated)
		}
		return append(links, l)
	})
	state.current.Store(l)
	if lane == LaneConsensus {
		t.config.Logger.Info("peer connected", "peer", peer.String())
	}
	t.config.Handler.HandleConnect(l.id)
	l.cancel(t.readFrames(l))

	state.current.Store(nil)
	t.updateLinks(func(links []*link) []*link {
		return slices.DeleteFunc(links, func(other *link) bool { return other == l })
	})
	t.config.Handler.HandleDisconnect(l.id)
	writer.Wait()
	if cause := context.Cause(l.ctx); t.ctx.Err() == nil && (lane == LaneConsensus || !isDisconnect(cause)) {
		t.config.Logger.Warn("peer disconnected", "peer", peer.String(), "lane", int(lane), "error", cause)
	}
}

func (t *Transport) updateLinks(update func([]*link) []*link) {
	t.linksMutex.Lock()
	defer t.linksMutex.Unlock()
	links := update(slices.Clone(*t.links.Load()))
	t.links.Store(&links)
}

func (l *link) enqueue(message []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return false
	}
	if size := len(l.queue.data) + len(message); size > residentQueueSize {
		if err := l.reserveQueueSpace(size, len(message)); err != nil {
			l.isClosed = true
			l.cancel(err)
			return false
		}
	}
	if len(l.queue.data) == 0 {
		l.needsFlush.Store(true)
	}
	l.queue.data = growBuffer(l.queue.data, len(message))
	l.queue.appendMessage(message)
	return true
}

// enqueueFrame queues a control frame behind the queued messages, and has it sent at once.
func (l *link) enqueueFrame(kind frameKind, payload []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = frameBuffer{data: appendFrame(l.queue.data, kind, payload)}
	l.wakeWriter()
}

// reserveQueueSpace accounts for a message that takes the queue to queueSize bytes. The caller holds mutex.
func (l *link) reserveQueueSpace(queueSize, messageSize int) error {
	reserved := queueSize - residentQueueSize
	switch {
	case messageSize > MaxMessageSize:
		return errMessageTooLarge
	case queueSize > maxQueueSize:
		return errQueueFull
	case !l.memory.reserve(reserved - l.reserved):
		return errMemoryExhausted
	}
	l.reserved = reserved
	return nil
}

func (l *link) wakeWriter() { signal(l.wake) }

// takeQueue exchanges the queued frames for the empty buffer spare. The caller releases reserved.
// If isLast is set, the queue accepts no more messages.
func (l *link) takeQueue(spare []byte, isLast bool) (frames []byte, reserved int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames, reserved = l.queue.data, l.reserved
	l.queue, l.reserved, l.isClosed = frameBuffer{data: spare}, 0, l.isClosed || isLast
	return frames, reserved
}

// writeFrames runs until the link or the Transport closes. Messages that are queued during one
// write leave together in the next, so batches grow with the load and never wait for a timer.
func (t *Transport) writeFrames(l *link) {
	defer func() {
		_, reserved := l.takeQueue(nil, true)
		l.memory.release(reserved)
	}()
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	var spare []byte
	var gossip gossipState
	for isLast := false; !isLast; {
		var controlFrames []byte
		select {
		case <-l.wake:
		case <-ticker.C:
			controlFrames = appendFrame(nil, frameKeepalive, nil)
			if l.id.Lane == LaneBulk {
				controlFrames = t.appendGossip(controlFrames, &gossip)
			}
		case <-t.ctx.Done():
			isLast = true
		case <-l.ctx.Done():
			return
		}
		frames, reserved := l.takeQueue(spare, isLast)
		frames = append(frames, controlFrames...)
		err := l.write(frames, isLast)
		l.memory.release(reserved)
		if err != nil {
			l.cancel(err)
			return
		}
		if spare = frames[:0]; cap(spare) > 2*residentQueueSize {
			releaseLargeBuffer(spare)
			spare = nil
		}
	}
}

// write sends frames. After the last ones it sends close_notify, to which the peer responds by
// closing. Closing first could reset the connection and discard data that is still in transit.
func (l *link) write(frames []byte, isLast bool) error {
	if _, err := l.tls.Write(frames); err != nil {
		return err
	}
	if isLast {
		// CloseWrite expires the write deadline, which would fail the flush.
		if err := errors.Join(l.tls.CloseWrite(), l.socket.SetWriteDeadline(time.Time{})); err != nil {
			return err
		}
	}
	return l.socket.flush()
}

// readFrames delivers frames until the connection fails, and returns the reason.
func (t *Transport) readFrames(l *link) error {
	var header frameHeader
	for {
		size, err := header.read(l.tls)
		if err != nil {
			return err
		}
		if err := t.readPayload(l, header.getKind(), size); err != nil {
			return err
		}
	}
}

func (t *Transport) readPayload(l *link, kind frameKind, size int) error {
	if size > maxBatchSize {
		if !l.memory.reserve(size) {
			return errMemoryExhausted
		}
		defer l.memory.release(size)
	}
	memory := frameMemories.Get().(*frameMemory)
	defer frameMemories.Put(memory)
	memory.payload = slices.Grow(memory.payload, size)
	payload := memory.payload[:size]
	if _, err := io.ReadFull(l.tls, payload); err != nil {
		return err
	}
	switch kind {
	case frameMessages:
		messages, err := splitMessages(memory.messages, payload)
		if err == nil {
			t.config.Handler.HandleMessages(l.id, messages)
			memory.messages = messages[:0]
		}
		return err
	case frameKeepalive:
		return nil
	case frameCertificate:
		return t.handleCertificate(payload)
	case frameProof:
		return t.handleProof(l, payload)
	case frameAnnouncement:
		var message announcement
		if err := json.Unmarshal(payload, &message); err != nil {
			return fmt.Errorf("invalid announcement: %w", err)
		}
		return t.learnNode(message)
	}
	return fmt.Errorf("unexpected frame of kind %d", kind)
}

// gossipState records what one link last told its peer.
type gossipState struct {
	version uint64
	links   *[]*link
	sentAt  time.Time
}

// appendGossip appends the announcements of the nodes that this one is connected to, if they changed
// or are due. A node that has left is thus reported by nobody, and expires.
func (t *Transport) appendGossip(frames []byte, state *gossipState) []byte {
	version, links := t.directory.version.Load(), t.links.Load()
	if version == state.version && links == state.links && time.Since(state.sentAt) < gossipInterval {
		return frames
	}
	*state = gossipState{version, links, time.Now()}
	frames = t.directory.appendAnnouncement(frames, t.config.Self.ID)
	for _, l := range *links {
		if l.id.Lane == LaneBulk {
			frames = t.directory.appendAnnouncement(frames, l.id.Peer)
		}
	}
	return frames
}
