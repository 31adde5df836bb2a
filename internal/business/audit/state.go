package audit

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// VerifyState checks the policies, wallet addresses, pending votes and authorized withdrawals in a replica's state
// against the signatures that it holds. It cannot tell that the latest changes are missing, and checks no payment or total.
func VerifyState(manifest *cluster.Manifest, shard cluster.Shard, state disk.Reader) error {
	manifests, err := cluster.NewManifestChain(manifest)
	if err != nil {
		return err
	}
	chains, clusterID := newChains(manifest), api.Hash(manifest.ComputeClusterID())
	return inspect.VisitState(manifest, shard, chains, state, func(businessID string) inspect.BusinessVisitor {
		v := newVerifier(manifest, chains, nil)
		v.manifests, v.eventManifest = manifests, manifest
		v.header = Header{ClusterID: clusterID, Business: businessID}
		return stateVerifier{v}
	})
}

// stateVerifier is the ledger.BusinessVisitor of VerifyState.
type stateVerifier struct{ *verifier }

func (v stateVerifier) VisitChange(event *record.Event) (err error) {
	if len(v.derived) > 0 {
		_, err = v.checkDerivedChange(event)
	} else {
		_, err = v.checkChange(event.Change, event.Time)
	}
	return err
}

func (v stateVerifier) VisitPolicy(document *api.BusinessPolicy) error {
	signed := v.policies.business.getCurrent()
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=HashBusiness
	if signed == nil || len(v.derived) > 0 || policy.HashBusiness(document) != policy.HashBusiness(signed.BusinessPolicy) {
		return errors.New("its policy does not follow from its signed changes")
	}
	return nil
}

func (v stateVerifier) VisitPendingVote(changeID api.Hash, call *logformat.SignedCall) error {
	request, err := v.checkCall(call)
	if err == nil && !v.isVoteFor(request, changeID) {
		return fmt.Errorf("key %s signed another change than the pending %s", request.Key, changeID)
	}
	return err
}

func (v stateVerifier) VisitWallet(wallet *api.Wallet) error {
	history := v.policies.wallets[wallet.ID]
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=HashWallet
	if history == nil || history.chain != wallet.Chain || history.isClosed != wallet.Closed ||
		policy.HashWallet(&wallet.Policy) != policy.HashWallet(&history.versions.getCurrent().WalletPolicy) {
		return fmt.Errorf("wallet %.160q or its policy does not follow from the signed changes", wallet.ID)
	}
	if wallet.Address == (api.Address{}) {
		return nil
	}
	return v.readWallet(&walletLine{wallet.ID, wallet.Address, wallet.Proof})
}
