package sim

import (
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// maxPoolBytes gives a node one or two batches for each peer.
const maxPoolBytes = 8 * supply.BatchBytes

// baseModel pays with EIP-3009 authorizations.
type baseModel struct{}

func (baseModel) buildTransaction(transfer chain.Transfer, requestID string, now int64) []byte {
	// Log time stays within this margin of now in both directions, whatever the clock faults.
	const validity = 30 * time.Minute
	return must(evm.New(cluster.NewDefaultBaseSettings()).BuildAuthorization(transfer, evm.AuthorizationOptions{
		ValidBefore: uint64(time.UnixMilli(now).Add(validity).Unix()), Nonce: evm.DeriveNonce(requestID),
	}))
}

// identifyNonce uses the round's nonce point, which is the sum of the three signers' points.
func (baseModel) identifyNonce(share *sentShare) string {
	return fmt.Sprintf("%d %x", share.signer, share.reply.R[:len(dkls.Share{}.R)])
}

// checkCorrelation requires each end to use a correlation once, across all its sessions and processes (I6).
func (m *monitor) checkCorrelation(sender cluster.NodeID, message *peerproto.ECDSAMessage) {
	for _, fingerprint := range dkls.IdentifyCorrelations(message.Data) {
		if m.usedCorrelations[fingerprint] {
			m.world.fail("correlation reuse: node %v used %x again", sender, fingerprint)
		}
		m.usedCorrelations[fingerprint] = true
	}
}
