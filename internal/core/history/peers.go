package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// maxRangeSize bounds one request, so that its reply delays no other bulk message for long.
	maxRangeSize = 256 << 10
	// A request ends after requestTimeout plus the time that its bytes take at minBytesPerSecond.
	requestTimeout    = 400 * time.Millisecond
	minBytesPerSecond = 16 << 10
	// peerRetryDelay is how long other nodes are preferred after a timeout.
	peerRetryDelay = 30 * time.Second
)

// The values of peerproto.SegmentRequest.Part.
const (
	objectPart uint64 = iota
	directoryPart
	firstPagePart
)

// errUnavailable is a peer's answer that it cannot read a range.
var errUnavailable = errors.New("the range is unavailable")

// peerRequests is the state of this node's requests for segments.
type peerRequests struct {
	lastRequestID uint64
	sent          []sentRequest
	// timeoutTimes holds the time of the latest timeout of each node.
	timeoutTimes map[cluster.NodeID]time.Duration
}

type sentRequest struct {
	id       uint64
	node     cluster.NodeID
	deadline time.Duration
	// done takes nil if there is no reply.
	done func(*peerproto.SegmentReply)
}

// requestRange appends length bytes of a part of a peer's segment to received, and passes the result to done.
func (s source) requestRange(partNumber uint64, offset, length int, received []byte, done func([]byte, error)) {
	size := min(length, maxRangeSize)
	handleReply := func(reply *peerproto.SegmentReply) {
		switch {
		case reply == nil:
			done(nil, fmt.Errorf("node %v did not answer", s.node))
		case len(reply.Data) != size:
			done(nil, fmt.Errorf("%w: node %v sent %d bytes, expected %d", errUnavailable, s.node, len(reply.Data), size))
		case size == length:
			done(append(received, reply.Data...), nil)
		default:
			s.requestRange(partNumber, offset+size, length-size, append(received, reply.Data...), done)
		}
	}
	s.mutex.Lock()
	s.lastRequestID++
	id := s.lastRequestID
	s.sent = append(s.sent, sentRequest{id, s.node, s.now + requestTimeout + time.Duration(size)*time.Second/minBytesPerSecond, handleReply})
	s.mutex.Unlock()
	s.config.Network.Send(s.node, s.shard, &peerproto.SegmentRequest{
		ID: id, Kind: byte(s.segment.Kind), Number: s.segment.Number, Root: s.segment.Root, PageCount: uint64(s.segment.PageCount),
		Size: uint64(s.segment.Size), Part: partNumber, Offset: uint64(offset), Length: uint64(size),
	})
}

// finishRequests passes reply to the requests for which isMatch holds. It requires the mutex.
func (s *Service) finishRequests(reply *peerproto.SegmentReply, isMatch func(sentRequest) bool) {
	s.sent = slices.DeleteFunc(s.sent, func(request sentRequest) bool {
		if !isMatch(request) {
			return false
		}
		s.config.Runner.StartTask(func() { request.done(reply) })
		return true
	})
}

func (s *Service) expireRequests() {
	s.finishRequests(nil, func(request sentRequest) bool {
		if s.now >= request.deadline {
			s.timeoutTimes[request.node] = s.now
		}
		return s.now >= request.deadline
	})
}

// listPeers is Config.ListPeers with the nodes that have timed out last. A node can be heard and yet receive nothing.
func (l *loader) listPeers(segment Segment) []cluster.NodeID {
	nodes := l.config.ListPeers(l.shard, segment.Number)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	getRank := func(node cluster.NodeID) time.Duration { return max(l.timeoutTimes[node], l.now-peerRetryDelay) }
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return nodes
}

// HandleReply takes a peer's answer.
func (s *Service) HandleReply(from cluster.NodeID, reply *peerproto.SegmentReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishRequests(reply, func(request sentRequest) bool { return request.id == reply.ID && request.node == from })
}

// HandleDisconnect ends the requests to node.
func (s *Service) HandleDisconnect(node cluster.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishRequests(nil, func(request sentRequest) bool { return request.node == node })
}
