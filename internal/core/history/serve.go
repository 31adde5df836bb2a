package history

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// maxServedRequests bounds the reads that a node makes for each operator at once.
const maxServedRequests = 64

// server is the state of answering other nodes' requests.
type server struct {
	servedCounts [cluster.OperatorCount]int
	// hasMissedRequest holds the shards of which a peer has requested an object that the store lacks.
	hasMissedRequest map[cluster.Shard]bool
	exports          map[cluster.Shard]*shardExports
}

// HandleRequest answers whether or not the node holds a replica of shard. A directory or a page needs no store if the cache
// or the state has it. So the followers can apply any entry whose old payments the leader could read.
func (s *Service) HandleRequest(from cluster.NodeID, shard cluster.Shard, request *peerproto.SegmentRequest) {
	segment := Segment{Kind(request.Kind), request.Number, request.Root, int(request.PageCount), int(request.Size)}
	sendReply := func(data []byte) {
		s.config.Network.Send(from, shard, &peerproto.SegmentReply{ID: request.ID, Data: data})
	}
	isPart, index := request.Part != objectPart, getPartIndex(request)
	isValid := segment.Kind.getKeySize() != 0 && request.Length-1 < maxRangeSize && request.Offset < 2*maxSegmentSize &&
		(!isPart || request.PageCount-1 < maxPageCount && request.Size <= maxSegmentSize && request.Part < firstPagePart+request.PageCount)
	if isValid && isPart {
		if data := s.findPartData(shard, segment, index); data != nil {
			sendReply(sliceRange(data, request))
			return
		}
	}
	recordMiss := func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if isObjectError(err) {
			s.hasMissedRequest[shard] = true
		}
		if isValid && isPart {
			s.requestExport(from.Operator(), shard, segment)
		}
	}
	//guard:reject I7 TestPeersRequestsAreBounded
	if !isValid || s.isStoreFailing() || !s.addServedCount(from.Operator(), 1) {
		recordMiss(nil)
		sendReply(nil)
		return
	}
	s.config.Runner.StartTask(func() {
		data, err := source{s.newLoader(shard), segment, ownStore}.readRequestedRange(request)
		if err != nil {
			recordMiss(err)
			data = nil
		}
		sendReply(data)
		s.addServedCount(from.Operator(), -1)
	})
}

// getPartIndex returns headerIndex for directoryPart, and otherwise the index of the page.
func getPartIndex(request *peerproto.SegmentRequest) int {
	return int(request.Part) - int(firstPagePart)
}

// sliceRange returns nil if data ends before the requested range.
func sliceRange(data []byte, request *peerproto.SegmentRequest) []byte {
	if request.Offset+request.Length > uint64(len(data)) {
		return nil
	}
	return data[request.Offset : request.Offset+request.Length]
}

// findPartData returns the directory or the page at index if it is in memory, and otherwise nil.
func (s *Service) findPartData(shard cluster.Shard, segment Segment, index int) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached, isCached := s.cache.Get(partID{segment.Root, index}); isCached {
		return cached.data
	}
	return s.exports[shard].findPartData(segment, index)
}

// readRequestedRange caches a part, because a large one takes several requests.
func (s source) readRequestedRange(request *peerproto.SegmentRequest) ([]byte, error) {
	if request.Part == objectPart {
		return s.readOwnRange(s.config.Store, int(request.Offset), int(request.Length))
	}
	s.mutex.Lock()
	directory, _ := s.cache.Get(partID{s.segment.Root, headerIndex})
	s.mutex.Unlock()
	index := getPartIndex(request)
	loaded, err := s.readOwnPart(index, directory)
	if err != nil {
		return nil, err
	}
	s.cachePart(partID{s.segment.Root, index}, loaded)
	return sliceRange(loaded.data, request), nil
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
