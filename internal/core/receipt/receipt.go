// Package receipt proves refusals, failures, seals and admin acknowledgements to clients, so that no operator can report
// a signed payment as refused, one payment's transaction as another's, or a freeze that did not happen.
//
// The node that answers a client gives the verdict to its shard's [Collector], which sends the
// verdicts' keys to all replicas, in batches. Each replica's [Witness] looks them up in its own ledger
// and has their Merkle root signed. The node's one [Service] signs and verifies for all shards, outside
// their event loops. A client checks the result with [cluster.ManifestChain.VerifyReceipt]. No receipt is
// stored: a retry gets a new one. The same exchange proves the address of a wallet that is not reshared yet.
//
// The refusals of one entry need no request: each replica signs their root when it applies the entry, and sends that to the leader.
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
	// group is the business of an address, and otherwise empty. Only verdicts of one group share a root, because their
	// proofs show each other's leaves.
	group string
}

// NewAddressLeaf returns the VerdictLeaf of a wallet's address and of its holders in the newest epoch of manifests. The path
// and the signatures of its receipt complete proof.
func NewAddressLeaf(business string, wallet *api.Wallet, manifests *cluster.ManifestChain) (_ VerdictLeaf, proof api.AddressProof) {
	holders := manifests.GetContinuingOperators(wallet.Proof.Epoch) &^ cluster.SelectOperators(wallet.UnconfirmedOperators)
	proof = api.AddressProof{Epoch: manifests.GetNewest().Epoch, Holders: holders.ListNumbers()}
	key := peerproto.VerdictKey{Business: business, Wallet: wallet.ID, Holders: holders}
	return VerdictLeaf{key, proof.ComputeRoot(api.HashWalletLeaf(business, wallet.ID, wallet.Address)), business}, proof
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

// NewFailureLeaf returns the VerdictLeaf of a business's payment that is failed, or refused before a recovery.
func NewFailureLeaf(business string, payment *api.Payment) VerdictLeaf {
	return VerdictLeaf{
		Key:  peerproto.VerdictKey{Business: business, Wallet: payment.Wallet, RequestID: payment.RequestID, IsFailure: true},
		Leaf: api.HashFailureLeaf(business, payment),
	}
}

// NewAcknowledgementLeaf returns the VerdictLeaf of the admin request with this key and signature, which has
// taken effect.
func NewAcknowledgementLeaf(key api.Key, signature [64]byte) VerdictLeaf {
	leaf := api.HashAcknowledgementLeaf(key, signature)
	return VerdictLeaf{Key: peerproto.VerdictKey{Acknowledgement: leaf}, Leaf: leaf}
}

// NewRecoveryLeaf returns the VerdictLeaf of the shard's latest recovery. Like an acknowledgement, it is its own key.
func NewRecoveryLeaf(recoveryTime uint64) VerdictLeaf {
	leaf := api.HashRecoveryLeaf(recoveryTime)
	return VerdictLeaf{Key: peerproto.VerdictKey{Acknowledgement: leaf}, Leaf: leaf}
}
