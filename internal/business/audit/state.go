package audit

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// VerifyState checks each business's events in a replica's state as Verify does, and that the policies, addresses, pending votes,
// open payments, totals and indexes fit them. It cannot tell that payments or the latest changes are missing.
func VerifyState(manifest *cluster.Manifest, shard cluster.Shard, reader disk.Reader) error {
	store := state.NewStore(reader, state.Environment{Manifest: manifest, ClusterID: manifest.ComputeClusterID(), Shard: shard, Chains: newChains(manifest)}, nil)
	if store.LoadManifests(); store.Err != nil {
		return store.Err
	}
	tasks := new(errgroup.Group)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	return inspect.VisitState(store.Environment, reader, tasks, NewStateVisitor(store.Environment))
}

// NewStateVisitor returns the checks that VerifyState adds to inspect.VisitState. environment has the state's manifests.
func NewStateVisitor(environment state.Environment) inspect.NewVisitor {
	manifest := environment.Manifests.GetFirst()
	return func(businessID string, lastUnverified uint64) inspect.BusinessVisitor {
		v := newVerifier(manifest, environment.Chains, nil)
		v.manifests, v.eventManifest = environment.Manifests, manifest
		v.header = Header{ClusterID: api.Hash(environment.ClusterID), Business: businessID}
		v.records = inspect.NewRecordReader(manifest, environment.Chains, businessID)
		var toleratedCount uint64
		v.visit = func(event *api.Event, head api.AuditHead) error {
			if head.Count <= lastUnverified {
				toleratedCount = v.summary.InvalidSignatureCount
			}
			//guard:reject I1 sim.TestRecoveryImportsNoForgedPayment
			if v.summary.InvalidSignatureCount > toleratedCount {
				return fmt.Errorf("payment %.160q of wallet %.160q has an invalid signature", event.Payment.RequestID, event.Payment.Wallet)
			}
			return nil
		}
		return stateVerifier{v}
	}
}

// stateVerifier is the inspect.BusinessVisitor of VerifyState.
type stateVerifier struct{ *verifier }

// VisitAddress takes a proof of any epoch, because the wallet may not be reshared yet.
func (v stateVerifier) VisitAddress(wallet *api.Wallet) error {
	return v.verifyAddress(&walletLine{wallet.ID, wallet.Address, wallet.Proof})
}

func (v stateVerifier) VisitEvent(event *record.Event) error {
	v.head.Count++
	return v.checkEvent(event)
}

func (v stateVerifier) VisitPolicy(document *api.BusinessPolicy, isSuspended bool) error {
	if isSuspended != v.policies.suspensions.isSuspended() {
		return fmt.Errorf("suspended is %t, which does not follow from its signed changes", isSuspended)
	}
	signed := v.policies.business.getCurrent()
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=HashBusiness
	if signed == nil || len(v.derived) > 0 || policy.HashBusiness(document) != policy.HashBusiness(signed.BusinessPolicy) {
		return errors.New("its policy does not follow from its signed changes")
	}
	return v.reportEvents()
}

func (v stateVerifier) VisitPendingVote(changeID api.Hash, call *logformat.SignedCall) error {
	request, err := v.checkCall(call)
	if err == nil && !v.isVoteFor(request, changeID) {
		return fmt.Errorf("key %s signed another change than the pending %s", request.Key, changeID)
	}
	return err
}

// VisitOpenPayment checks a reservation that needs no further evaluation as if it were sealed at now. A suspension leaves
// reservations in place until their seals, so it counts only for a payment that has one.
func (v stateVerifier) VisitOpenPayment(open *record.OpenPayment, now int64) error {
	checked, wallet, version := open.Payment, v.policies.wallets[open.Wallet], open.PolicyVersion
	isStale := version.Business < uint64(len(v.policies.business)) || wallet != nil && version.Wallet < uint64(len(wallet.versions))
	switch {
	//guard:reject I1 ledger.TestRecoveryRefusesAForgedPin
	case open.Pin.State != record.PinNone && !open.Phase.HasSeal(): // Nothing evaluates it again.
		checked.Signers, checked.DecidedAt, checked.Fields = open.Pin.Signers, now, checked.Fields.WithUint(record.TagWasPinned, 1)
		fallthrough
	case open.Phase.HasSeal():
		checked.Status = api.StatusSigned
		_, err := v.checkDecidedPayment(&checked)
		return err
	case !isStale && (open.Phase == record.PhaseSigning || open.Withdrawal != nil):
		//guard:effect I1 sim.TestRecoveryImportsNoForgedPayment
		checked.Status, checked.Signers, checked.DecidedAt = api.StatusSigned, cluster.NewOperatorSet(1, 2, 3), now
	}
	_, err := v.checkPayment(&checked)
	return err
}

func (v stateVerifier) VisitWallet(wallet *api.Wallet) error {
	history := v.policies.wallets[wallet.ID]
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=HashWallet
	if history == nil || history.chain != wallet.Chain || history.isClosed != wallet.Closed ||
		policy.HashWallet(&wallet.Policy) != policy.HashWallet(&history.versions.getCurrent().WalletPolicy) {
		return fmt.Errorf("wallet %.160q or its policy does not follow from the signed changes", wallet.ID)
	}
	return history.checkAgentCaps(wallet.ID)
}
