package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

// requestLog is a stopped clock, and a network that records nonce requests.
type requestLog struct{ requests []*peerproto.NonceRequest }

func (*requestLog) GetMonotonicTime() time.Duration { return 0 }
func (*requestLog) GetWallTime() int64              { return 0 }

func (l *requestLog) Send(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	l.requests = append(l.requests, message.(*peerproto.NonceRequest))
}

func TestPoolReplacesALostRequestWithoutATimeout(t *testing.T) {
	const size = 8
	log, link := new(requestLog), peers.Link{Peer: cluster.NewNodeID(2, 1)}
	pool := NewPool(size, log, log)
	pool.HandleConnect(link)
	second := log.requests[1]
	pool.HandleCommitments(link, &peerproto.Commitments{Total: second.Total, Commitments: make([]frost.Commitment, second.Count)})
	if pool.refill(pool.sources[0]); len(log.requests) != 3 {
		t.Fatalf("%d requests were sent, expected the first two and a replacement", len(log.requests))
	}
	pool.HandleCommitments(link, &peerproto.Commitments{FirstID: size, Total: math.MaxUint64})
	if count := pool.sources[0].requestedCount; count < 0 || count > size {
		t.Errorf("after a false total, requestedCount = %d, expected 0 to %d", count, size)
	}
}
