package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// linkTable holds the open links, except those of a departed operator. The signer and the pool have only those
// of the newest key epoch, so nothing that was precomputed with an earlier key's holder meets a later share (K5).
type linkTable struct {
	// mutex also serializes Activate.
	mutex           sync.Mutex
	consensus, bulk []peers.Link
	// departedSilentTicks counts the ticks since the last message of a departed operator. Package peers counts for its successor.
	departedSilentTicks atomic.Uint64
}

func replaceLink(links []peers.Link, link peers.Link) []peers.Link {
	return append(slices.DeleteFunc(links, func(other peers.Link) bool { return other.Peer == link.Peer }), link)
}

func removeLink(links *[]peers.Link, link peers.Link) (isRemoved bool) {
	count := len(*links)
	*links = slices.DeleteFunc(*links, func(other peers.Link) bool { return other == link })
	return len(*links) < count
}

func (s *Set) isCurrent(link peers.Link) bool {
	return link.KeyEpoch >= s.GetCredentials().Manifests.GetNewest().Epoch
}

// HasDeparted reports whether the peer of link is an operator that no longer holds its slot.
func (s *Set) HasDeparted(link peers.Link) bool {
	return s.GetCredentials().Manifests.HasDeparted(link.Peer.Operator(), link.KeyEpoch)
}

// HandleConnect takes a new consensus connection, or one whose peer has proved a later key epoch.
func (s *Set) HandleConnect(link peers.Link) {
	s.links.mutex.Lock()
	defer s.links.mutex.Unlock()
	if !s.HasDeparted(link) {
		s.connect(link)
	}
	for _, shard := range s.shards {
		shard.postToMember(func(m *member) { m.releaser.HandleConnect(link.Peer.Operator()) })
	}
}

// connect needs links.mutex.
func (s *Set) connect(link peers.Link) {
	s.links.consensus = replaceLink(s.links.consensus, link)
	if s.Peers.HandleConnect(link.Peer); s.isCurrent(link) {
		s.signer.HandleConnect(link)
		s.Pool.HandleConnect(link)
	}
	s.isStatusStale.Store(true)
}

// HandleDisconnect takes the end of a consensus connection.
func (s *Set) HandleDisconnect(link peers.Link) {
	s.links.mutex.Lock()
	defer s.links.mutex.Unlock()
	s.disconnect(link)
}

// disconnect needs links.mutex.
func (s *Set) disconnect(link peers.Link) {
	if !removeLink(&s.links.consensus, link) {
		return
	}
	s.Peers.HandleDisconnect(link.Peer)
	s.History.HandleDisconnect(link.Peer)
	s.signer.HandleDisconnect(link)
	s.Pool.HandleDisconnect(link)
	for _, shard := range s.shards {
		shard.deliverDisconnect(link)
	}
}

// HandleBulkConnect is HandleConnect for a bulk connection. It precedes the link's messages.
func (s *Set) HandleBulkConnect(link peers.Link) {
	s.links.mutex.Lock()
	defer s.links.mutex.Unlock()
	if s.isCurrent(link) {
		// The signer's first message is sent only once, and the peer drops it unless this node's proof of its key precedes it.
		if s.links.bulk = replaceLink(s.links.bulk, link); s.GetCredentials().IsCurrent() {
			s.signer.HandleBulkConnect(link)
		}
	}
}

// awaitActivation returns once no call of Activate is about to give the signer its bulk links.
func (s *Set) awaitActivation() {
	if !s.GetCredentials().IsCurrent() {
		s.links.mutex.Lock()
		defer s.links.mutex.Unlock()
	}
}

// HandleBulkDisconnect takes the end of a bulk connection, before the next one to the same peer.
func (s *Set) HandleBulkDisconnect(link peers.Link) {
	s.links.mutex.Lock()
	defer s.links.mutex.Unlock()
	if removeLink(&s.links.bulk, link) {
		s.signer.HandleBulkDisconnect(link)
	}
}

// demoteLinks takes all links from the signer, and disconnects an operator that manifests has removed. It needs links.mutex.
func (s *Set) demoteLinks(manifests *cluster.ManifestChain) {
	var silentTicks uint64
	if s.Peers.GetView().GetSilentOperators(fork.TimeoutTicks).Contains(manifests.GetDepartedOperator()) {
		silentTicks = fork.TimeoutTicks + 1
	}
	s.links.departedSilentTicks.Store(silentTicks)
	for _, link := range s.links.bulk {
		s.signer.HandleBulkDisconnect(link)
	}
	s.links.bulk = nil
	for _, link := range slices.Clone(s.links.consensus) {
		if manifests.HasDeparted(link.Peer.Operator(), link.KeyEpoch) {
			s.disconnect(link)
		} else {
			s.signer.HandleDisconnect(link)
			s.Pool.HandleDisconnect(link)
		}
	}
}
