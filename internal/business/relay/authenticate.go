package relay

import (
	"errors"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// authenticateWallet returns the queue of the wallet's chain if the operators have signed its address for its business.
// Only the cluster can sign for such an address.
func (r *Relay) authenticateWallet(wallet *api.RelayWallet, requestID string, intent *api.Intent) (*queue, error) {
	err := errors.Join(api.CheckID("business", wallet.Business), api.CheckID("wallet", wallet.ID), api.CheckID("request_id", requestID), intent.Validate())
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "%v", err)
	}
	root := wallet.Proof.ComputeRoot(api.HashWalletLeaf(wallet.Business, wallet.ID, wallet.Address))
	signerCount := r.manifest.FindSigners(api.AppendWalletsStatement(nil, r.clusterID, root), wallet.Proof.Signatures).Len()
	switch chain := wallet.Address.Chain; {
	case signerCount < cluster.Threshold:
		return nil, api.NewProblem(api.ProblemForbidden, "%d operators of cluster %s signed address %s for wallet %q of business %q, expected %d",
			signerCount, r.clusterID, wallet.Address, wallet.ID, wallet.Business, cluster.Threshold)
	case r.queues[chain] == nil:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "this relay is not configured for %s", chain)
	case intent.Payee.Chain != chain:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "payee %s is not an address on %s", intent.Payee, chain)
	default:
		return r.queues[chain], nil
	}
}
