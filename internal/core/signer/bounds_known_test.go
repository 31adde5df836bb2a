package signer

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/wire"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestOneOperatorsNonceRequestsDisplaceNoneOfAnother(t *testing.T) {
	signer, _ := newStalledSigner()
	for range maxQueuedNonceRequests {
		signer.HandleNonceRequest(peers.Link{Peer: cluster.NewNodeID(2, 1)}, &wire.NonceRequest{Count: 1})
	}
	queuedCount := signer.NonceRequests.Len()
	signer.HandleNonceRequest(peers.Link{Peer: cluster.NewNodeID(3, 1)}, &wire.NonceRequest{Count: 1})
	var violation error
	if signer.NonceRequests.Len() == queuedCount {
		violation = errors.New("the first request of operator 3 was dropped")
	}
	knownbug.ExpectFailure(t, violation)
}
