package coordinator

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

// Votes and appends share the connection, so they wait behind whatever exceeds its congestion window.
func TestNewConnectionFillsThePoolWithinTCPSlowStart(t *testing.T) {
	const size, initialCongestionWindow, roundTripCount = 2048, 14_000, 5
	log, link := new(requestLog), peers.Link{Peer: cluster.NewNodeID(2, 1)}
	pool := NewPool(size, log, log)
	pool.HandleConnect(link)
	var nextID uint64
	for roundTrip := range roundTripCount {
		requests, byteCount := slices.Clone(log.requests), 0
		log.requests = nil
		for _, request := range requests {
			message := &peerproto.Commitments{FirstID: nextID, Total: request.Total, Commitments: make([]frost.Commitment, request.Count)}
			nextID, byteCount = nextID+uint64(request.Count), byteCount+len(peerproto.AppendMessage(nil, 0, message))
			pool.HandleCommitments(link, message)
		}
		if window := initialCongestionWindow << roundTrip; byteCount > window {
			t.Errorf("round trip %d carries %d bytes of commitments, expected at most %d", roundTrip, byteCount, window)
		}
	}
	if count := pool.GetSizes()[link.Peer]; count != size || len(log.requests) > 0 {
		t.Errorf("the pool has %d commitments and %d pending requests, expected %d and none", count, len(log.requests), size)
	}
}
