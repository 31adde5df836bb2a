package supply

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Whoever has stolen a correlation can compute the share that it is used with. So each batch records the key epoch in which
// it was made, and serves only shares and mask seeds of that epoch or an earlier one (K5).

// InheritCorrelationPool moves the pool and the demand from the Supplier of an earlier key epoch. Neither may have a connection.
func (s *Supplier) InheritCorrelationPool(previous *Supplier) {
	s.peers, s.disk, previous.disk = previous.peers, previous.disk, diskState{}
	//guard:effect S4 TestInheritedCorrelationPoolIsUsedOnceAndThenReplaced
	previous.peers = nil
	for _, p := range s.peers {
		p.orderCount, p.disconnectTick, p.bob.retryTick = 0, s.tickCount, s.tickCount
	}
}

// DropPoolBefore erases the batches from before epoch that this node holds as Bob for a connected peer.
func (s *Supplier) DropPoolBefore(peer party.NodeID, epoch api.KeyEpoch) {
	b := &s.findConnectedPeer(peer).bob.bobPool
	for _, queue := range [...]*[]*bobBatch{&b.otPool, &b.pool} {
		for len(*queue) > 0 && (*queue)[0].keyEpoch < epoch {
			b.eraseBatch(popFirst(queue))
		}
	}
	if len(b.segments) > 0 && b.segments[0].keyEpoch < epoch {
		//guard:effect K5 TestFileKeepsTheKeyEpochOfItsBatches
		s.removeSegments(b, func(g *segment) bool { return g.keyEpoch < epoch })
	}
	b.promoteSegments()
}

// CountCurrentBatches returns the number of complete batches of this key epoch that this node holds as Bob for a connected peer.
func (s *Supplier) CountCurrentBatches(peer party.NodeID) int {
	if p := s.findConnectedPeer(peer); p != nil && p.isSynchronized {
		return p.bob.epochCounts[s.config.KeyEpoch]
	}
	return 0
}
