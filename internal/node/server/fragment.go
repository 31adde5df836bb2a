package server

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/transport"
)

// A reply above fragmentSize travels in fragments, which show its receiver the progress on a slow link. It can
// also exceed transport.MaxMessageSize: one audit record holds the signed body of each admin.

const (
	fragmentSize = 32 << 10
	// linkPollInterval is how often the sender of a fragment checks for room on its link.
	linkPollInterval = time.Millisecond
)

// A fragment is a part of an encoded reply.
type fragment struct {
	// transferID distinguishes one peer's replies to two copies of a call.
	transferID, offset uint64
	isLast             bool
	data               []byte
}

type partialReply struct {
	transferID uint64
	chunks     [][]byte
	size       int
}

// sendFragments queues message for peer. If that exceeds transport.MaxMessageSize, it blocks until the link has
// accepted all of it, has failed, or deadline passes.
func (s *Server) sendFragments(peer cluster.NodeID, id uint64, message []byte, deadline time.Time) {
	part := fragment{transferID: rand.Uint64()}
	var buffer []byte
	for part.data = range slices.Chunk(message, fragmentSize) {
		for len(message) > transport.MaxMessageSize && !s.hasRoomOnLink(peer, part.data) {
			if time.Sleep(linkPollInterval); time.Now().After(deadline) {
				return
			}
		}
		end := part.offset + uint64(len(part.data))
		part.isLast = end == uint64(len(message))
		if buffer = appendFragment(buffer[:0], id, part); !s.config.Peers.Send(peer, buffer) {
			return
		}
		part.offset = end
	}
}

// addFragment returns the chunks of the message that part completes, or nil. It drops a fragment that is out of
// order, and a reply that would make peer's partial replies exceed memoryWindow.
func (t *forwardTable) addFragment(peer cluster.NodeID, id uint64, part fragment) [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f := t.waiting[id]
	if f == nil {
		return nil
	}
	partial := f.partialReplies[peer]
	if part.offset == 0 {
		partial = partialReply{transferID: part.transferID}
	}
	if part.transferID != partial.transferID || part.offset != uint64(partial.size) {
		return nil
	}
	t.removePartialReply(f, peer)
	partial.chunks, partial.size = append(partial.chunks, part.data), partial.size+len(part.data)
	f.fragmentDeadline.Store(int64(time.Since(t.createdAt) + silenceTimeout))
	if part.isLast {
		return partial.chunks
	}
	if len(part.data) == fragmentSize && t.fragmentBytes[peer]+partial.size <= memoryWindow {
		if f.partialReplies == nil {
			f.partialReplies = make(map[cluster.NodeID]partialReply)
		}
		f.partialReplies[peer] = partial
		t.fragmentBytes[peer] += partial.size
	}
	return nil
}

// isReceiving reports whether a reply to f keeps arriving, until maxTransferTime after the deadline of f's call.
func (t *forwardTable) isReceiving(f *forward, deadline time.Time) bool {
	fragmentDeadline := time.Duration(f.fragmentDeadline.Load())
	return fragmentDeadline != 0 && time.Since(t.createdAt) < fragmentDeadline && time.Since(deadline) < maxTransferTime
}

// removePartialReply requires t.mutex.
func (t *forwardTable) removePartialReply(f *forward, peer cluster.NodeID) {
	t.fragmentBytes[peer] -= f.partialReplies[peer].size
	delete(f.partialReplies, peer)
}
