package history

import (
	"cmp"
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
	// maxServedRequests bounds the reads that a node makes for each operator at once.
	maxServedRequests = 64
)

// peerRequests is the state of the exchange of segments with other nodes.
type peerRequests struct {
	lastRequestID uint64
	sent          []sentRequest
	servedCounts  [cluster.OperatorCount]int
	// timeoutTimes holds the time of the latest timeout of each node.
	timeoutTimes map[cluster.NodeID]time.Duration
	// hasMissedRequest holds the shards of which a peer has requested an object that the store lacks.
	hasMissedRequest map[cluster.Shard]bool
}

type sentRequest struct {
	id       uint64
	node     cluster.NodeID
	deadline time.Duration
	// done takes nil if there is no reply.
	done func(data []byte)
}

// requestRange appends length bytes of a peer's object to received, and passes the result to done.
func (s source) requestRange(offset, length int, received []byte, done func([]byte, error)) {
	size := min(length, maxRangeSize)
	handleData := func(data []byte) {
		switch {
		case len(data) != size:
			done(nil, fmt.Errorf("node %v sent %d bytes, expected %d", s.node, len(data), size))
		case size == length:
			done(append(received, data...), nil)
		default:
			s.requestRange(offset+size, length-size, append(received, data...), done)
		}
	}
	s.mutex.Lock()
	s.lastRequestID++
	id := s.lastRequestID
	s.sent = append(s.sent, sentRequest{id, s.node, s.now + requestTimeout + time.Duration(size)*time.Second/minBytesPerSecond, handleData})
	s.mutex.Unlock()
	s.config.Network.Send(s.node, s.shard, &peerproto.SegmentRequest{
		ID: id, Kind: byte(s.segment.Kind), Number: s.segment.Number, Root: s.segment.Root, Offset: uint64(offset), Length: uint64(size),
	})
}

// finishRequests passes data to the requests for which isMatch holds. It requires the mutex.
func (s *Service) finishRequests(data []byte, isMatch func(sentRequest) bool) {
	s.sent = slices.DeleteFunc(s.sent, func(request sentRequest) bool {
		if !isMatch(request) {
			return false
		}
		s.config.Runner.StartTask(func() { request.done(data) })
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
	s.finishRequests(reply.Data, func(request sentRequest) bool { return request.id == reply.ID && request.node == from })
}

// HandleDisconnect ends the requests to node.
func (s *Service) HandleDisconnect(node cluster.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishRequests(nil, func(request sentRequest) bool { return request.node == node })
}

// HandleRequest answers from the store, whether or not the node holds a replica of shard.
func (s *Service) HandleRequest(from cluster.NodeID, shard cluster.Shard, request *peerproto.SegmentRequest) {
	segment, reply := Segment{Kind: Kind(request.Kind), Number: request.Number, Root: request.Root}, &peerproto.SegmentReply{ID: request.ID}
	isValid := segment.Kind.getKeySize() != 0 && request.Length-1 < maxRangeSize && request.Offset < 2*maxSegmentSize
	//guard:reject I7 TestPeersRequestsAreBounded
	if !isValid || s.isStoreFailing() || !s.addServedCount(from.Operator(), 1) {
		s.config.Network.Send(from, shard, reply)
		return
	}
	s.config.Runner.StartTask(func() {
		source{s.newLoader(shard), segment, ownStore}.readRange(int(request.Offset), int(request.Length), func(data []byte, err error) {
			if err == nil {
				reply.Data = data
			} else if isObjectError(err) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.hasMissedRequest[shard] = true
			}
		})
		s.config.Network.Send(from, shard, reply)
		s.addServedCount(from.Operator(), -1)
	})
}

// addServedCount reports false, and adds nothing, if the sum would exceed maxServedRequests.
func (s *Service) addServedCount(operator cluster.Operator, difference int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := &s.servedCounts[operator-1]
	if *count+difference > maxServedRequests {
		return false
	}
	*count += difference
	return true
}
