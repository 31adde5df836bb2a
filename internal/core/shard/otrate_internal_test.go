package shard

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// The channel to the pooled peer is unused, so its rate is that of its first batch.
func TestOTRateIsThatOfThePairWhichOnlyThePeerHasExhausted(t *testing.T) {
	const self, pooled, restarted cluster.NodeID = 0x101, 0x201, 0x301
	view := &peers.View{Peers: []peers.Peer{
		{ID: pooled, IsResponsive: true, Status: new(peerproto.NodeStatus)},
		{ID: restarted, IsResponsive: true, Status: &peerproto.NodeStatus{LowCorrelationPools: []peerproto.LowCorrelationPool{{Node: self}}}},
	}}
	if rate := estimateOTRate(view, self, []dkls.PeerPool{{Node: pooled, OTRate: 50}, {Node: restarted, OTRate: 5000}}); rate != 5000 {
		t.Errorf("rate = %v, expected 5000", rate)
	}
}
