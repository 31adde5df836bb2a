// Package peers tracks what a node knows about the other nodes: links, round trips, clocks and
// shard leaders. It also defines the clock and the network of the deterministic core.
package peers

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Clock reads a node's own clocks. It is safe for concurrent use.
type Clock interface {
	// GetMonotonicTime returns the positive time since an arbitrary origin.
	GetMonotonicTime() time.Duration
	// GetWallTime returns Unix time in milliseconds. It may be wrong, and it may jump.
	GetWallTime() int64
}

// Network sends messages. It is safe for concurrent use.
type Network interface {
	// Send never blocks and may lose the message. It does not retain a message for another node.
	Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message)
}

// Link is one connection to a peer. ConnectionID distinguishes it from every other connection that this
// process has had. A node's link to itself has its KeyEpoch as ConnectionID.
type Link struct {
	Peer         cluster.NodeID
	ConnectionID uint64
	// KeyEpoch is the one whose key the peer has proved. A connection becomes another Link with each later proof.
	KeyEpoch api.KeyEpoch
}
