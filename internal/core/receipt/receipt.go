// Package receipt proves refusals, seals and admin acknowledgements to clients, so that no operator can report
// a signed payment as refused, one payment's transaction as another's, or a freeze that did not happen.
//
// The node that answers a client gives the verdict to its shard's [Collector], which sends the
// verdicts' keys to all replicas, in batches. Each replica's [Witness] looks them up in its own ledger
// and has their Merkle root signed. The node's one [Service] signs and verifies for all shards, outside
// their event loops. A client checks the result with [cluster.ManifestChain.VerifyReceipt]. No receipt is
// stored: a retry gets a new one. The same exchange proves the address of a wallet that is not reshared yet.
package receipt

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// VerdictLeaf identifies a verdict that this node's ledger has given, and that a client needs a receipt for.
// Key lets another replica look the verdict up, and Leaf is its Merkle leaf.
type VerdictLeaf struct {
	Key  peerproto.VerdictKey
	Leaf api.Hash
	// group is zero except for an address.
	group addressGroup
}

// addressGroup is equal for the addresses that can share a root. Their proofs show each other's leaves, and the same
// operators sign all of them (ledger.LookUpAddress).
type addressGroup struct {
	business string
	signers  cluster.OperatorSet
}

// NewAddressLeaf returns the VerdictLeaf of a wallet's address. Its receipt has the contents of an api.AddressProof.
func NewAddressLeaf(business string, wallet *api.Wallet) VerdictLeaf {
	group := addressGroup{business, cluster.SelectAddressSigners(wallet.UnconfirmedOperators)}
	return VerdictLeaf{peerproto.VerdictKey{Business: business, Wallet: wallet.ID}, api.HashWalletLeaf(business, wallet.ID, wallet.Address), group}
}

// NewRefusalLeaf returns the VerdictLeaf of a business's refused payment.
func NewRefusalLeaf(business string, payment *api.Payment) VerdictLeaf {
	return VerdictLeaf{
		Key:  peerproto.VerdictKey{Business: business, Wallet: payment.Wallet, RequestID: payment.RequestID},
		Leaf: api.HashRefusalLeaf(business, payment),
	}
}

// NewSealLeaf returns the VerdictLeaf of a business's signed payment.
func NewSealLeaf(business string, payment *api.Payment) VerdictLeaf {
	return VerdictLeaf{
		Key:  peerproto.VerdictKey{Business: business, Wallet: payment.Wallet, RequestID: payment.RequestID},
		Leaf: api.HashSealLeaf(business, payment),
	}
}

// NewAcknowledgementLeaf returns the VerdictLeaf of the admin request with this key and signature, which has
// taken effect.
func NewAcknowledgementLeaf(key api.Key, signature [64]byte) VerdictLeaf {
	leaf := api.HashAcknowledgementLeaf(key, signature)
	return VerdictLeaf{Key: peerproto.VerdictKey{Acknowledgement: leaf}, Leaf: leaf}
}
