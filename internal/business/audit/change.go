package audit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// versions holds every version of one policy, from 1. Old ones stay, because a payment's event comes
// after its seal, and an edit can come between the two.
type versions[T any] []version[T]

type version[T any] struct {
	policy *T
	// replacedAt is the log time of the next version.
	replacedAt int64
}

// getCurrent returns nil before version 1.
func (v versions[T]) getCurrent() *T { return v.find(uint64(len(v)), 0) }

// find returns the version with the given number, or nil if that does not exist or was replaced before logTime.
func (v versions[T]) find(number uint64, logTime int64) *T {
	if number == 0 || number > uint64(len(v)) || v[number-1].replacedAt < logTime {
		return nil
	}
	return v[number-1].policy
}

func (v *versions[T]) add(next *T, number uint64, logTime int64) error {
	count := len(*v)
	if number != uint64(count)+1 {
		return fmt.Errorf("version is %d, expected %d", number, count+1)
	}
	if count > 0 {
		(*v)[count-1].replacedAt = logTime
	}
	*v = append(*v, version[T]{next, math.MaxInt64})
	return nil
}

type policyHistory struct {
	business    versions[policy.Business]
	wallets     map[string]*walletHistory
	suspensions suspensionHistory
	// consumedVersions holds, for each request ID that a recovery or a reconciliation has consumed, the business's version then.
	consumedVersions map[requestName]uint64
	// sharedSpending is by the versions of the business's policy.
	sharedSpending spendingTable
}

type walletHistory struct {
	chain    api.Chain
	versions versions[policy.Wallet]
	spending spendingTable
	agents   policy.AgentHistory
	isClosed bool
	// grants holds the authorized withdrawals that have no payment yet, by request ID.
	grants map[string]withdrawalGrant
	// finalRequestIDs holds the statuses of the final payments that admins or approvers decided.
	finalRequestIDs map[string]api.Status
}

// checkCall returns the request of a call that its key signed for this business.
func (v *verifier) checkCall(call *logformat.SignedCall) (*logformat.Request, error) {
	request, err := call.Parse()
	if err != nil {
		return nil, fmt.Errorf("%w: the request of key %s: %w", errUnknownRecord, call.Key, err)
	}
	if request.Business != v.header.Business || !request.IsAuthentic(cluster.ID(v.header.ClusterID)) {
		return nil, fmt.Errorf("the request of key %s has an invalid signature, or is for another business", call.Key)
	}
	return request, nil
}

func (v *verifier) checkChange(decoded *record.Change, logTime int64) (*api.Change, error) {
	change, err := decoded.Describe(logTime)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnknownRecord, err)
	}
	if id := record.ComputeChangeID(v.header.Business, change); id != change.ID {
		return nil, fmt.Errorf("the change has ID %s, but its content has %s", change.ID, id)
	}
	if decoded.FreezeAll != nil {
		err = v.checkRecoveryFreeze(decoded.FreezeAll, change)
	} else {
		err = cmp.Or(v.checkSenders(decoded.Calls, change), v.consumeVotes(decoded.Calls, logTime), v.checkDelay(decoded.Calls, change))
	}
	if err != nil {
		return nil, err
	}
	v.summary.ChangeCount++
	if change.Kind == api.ChangeWalletBatch {
		v.batch = newBatchEffects(v.header.Business, change)
		return change, nil
	}
	if change.Kind == api.ChangeCloseWallet || change.Kind == api.ChangeRotateAgent {
		v.derived, err = v.policies.derivePolicies(change)
		return change, err
	}
	return change, v.policies.apply(change, logTime)
}

func (v *verifier) checkRecoveryFreeze(freeze *logformat.FreezeAll, change *api.Change) error {
	statement := freeze.AppendStatement(nil, cluster.ID(v.header.ClusterID), v.manifest.LocateShard(v.header.Business))
	if !v.eventManifest.VerifyStatement(freeze.Operator, statement, freeze.Signature) {
		return fmt.Errorf("the freeze by operator %d has an invalid signature", freeze.Operator)
	}
	if record.ComputeChangeID(v.header.Business, v.policies.deriveFreeze("")) != change.ID {
		return fmt.Errorf("the change by operator %d does more than freeze the business", freeze.Operator)
	}
	v.summary.RecoveryCount++
	return nil
}

// checkSenders requires that a platform key created, suspended or resumed the business, that an admin sent a freeze or a platform
// key that of the business, and that a quorum of the admins in force sent any other change.
func (v *verifier) checkSenders(calls []logformat.SignedCall, change *api.Change) error {
	business, required := v.policies.business.getCurrent(), 1
	var senders []logformat.SignedCall
	for i := range calls {
		request, err := v.checkCall(&calls[i])
		if err != nil {
			return err
		}
		if !v.isVoteFor(request, change.ID) {
			return fmt.Errorf("key %s signed another change than %s", request.Key, change.ID)
		}
		if err := v.policies.checkPasskey(request); err != nil {
			return err
		}
		//guard:reject I1 TestVerifyChecksPasskeys
		if business != nil && record.HasVoted(senders, business, request.Key) {
			continue
		}
		allowsPlatform := business == nil || request.Kind == logformat.FreezeBusiness || request.Kind.IsRestriction()
		allowsAdmins := business != nil && !request.Kind.IsRestriction()
		if allowsPlatform && slices.Contains(v.eventManifest.PlatformKeys, [32]byte(request.Key)) || allowsAdmins && business.IsAdmin(request.Key) {
			senders = append(senders, calls[i])
		}
		if allowsAdmins && request.Kind != logformat.FreezeBusiness && request.Kind != logformat.FreezeWallet {
			required = business.GetQuorum()
		}
	}
	if len(senders) < required {
		return fmt.Errorf("%d authorized keys signed the change, expected %d", len(senders), required)
	}
	return nil
}

// checkPasskey returns an error if a passkey has signed request, and was not enrolled or could not send it.
func (h *policyHistory) checkPasskey(request *logformat.Request) error {
	if request.Assertion == "" {
		return nil
	}
	business := h.business.getCurrent()
	if business == nil || !business.IsPasskey(request.Key) {
		return fmt.Errorf("passkey %s was not enrolled", request.Key)
	}
	var wallet *policy.Wallet
	if history := h.wallets[request.Wallet]; history != nil {
		wallet = history.versions.getCurrent()
	}
	return record.CheckPasskeyScope(request, business, wallet, false) // An event has no entry version.
}

// consumeVotes requires that calls could be pending at logTime and have not counted before. A withdrawal,
// a rotation and a freeze name no version, so nothing else keeps their requests from counting again.
func (v *verifier) consumeVotes(calls []logformat.SignedCall, logTime int64) error {
	lifetime := int64(record.ProposalLifetime)
	if business := v.policies.business.getCurrent(); business != nil && business.WithdrawalDelaySeconds != 0 {
		lifetime += business.GetWithdrawalDelay() + record.ProposalLifetime
	}
	for _, call := range calls {
		age, skew := logTime-call.Timestamp, api.MaxClockSkew.Milliseconds()
		if age < -skew || age > lifetime+skew {
			return fmt.Errorf("the request of key %s has timestamp %d, and cannot count for a change at %d", call.Key, call.Timestamp, logTime)
		}
		//guard:reject I1 TestVerifyRejectsReusedVotesAndApprovals
		if v.countedVotes[call.Signature] {
			return fmt.Errorf("the request of key %s has counted for an earlier change", call.Key)
		}
		v.countedVotes[call.Signature] = true
	}
	return nil
}

// isVoteFor reports whether request asks for the change with the given ID, or for an equivalent withdrawal.
func (v *verifier) isVoteFor(request *logformat.Request, id api.Hash) bool {
	change := v.policies.deriveChange(request)
	if change.Withdrawal == nil {
		return record.ComputeChangeID(v.header.Business, change) == id
	}
	return slices.ContainsFunc(policy.ListEquivalentWithdrawals(change.Withdrawal), func(equivalent *api.Withdrawal) bool {
		change.Withdrawal = equivalent
		return record.ComputeChangeID(v.header.Business, change) == id
	})
}

// deriveChange returns the change that a request asks for, or an empty one.
func (h *policyHistory) deriveChange(request *logformat.Request) *api.Change {
	switch request.Kind {
	case logformat.PutBusiness:
		return &api.Change{Kind: api.ChangeBusinessPolicy, BusinessPolicy: request.BusinessPolicy}
	case logformat.PutWalletPolicy:
		return &api.Change{Kind: api.ChangeWalletPolicy, Wallet: request.Wallet, WalletPolicy: request.WalletPolicy}
	case logformat.CreateWallets:
		return &api.Change{Kind: api.ChangeCreateWallets, Wallets: request.Wallets}
	case logformat.PutWithdrawal:
		return &api.Change{Kind: api.ChangeWithdrawal, Wallet: request.Wallet, RequestID: request.RequestID, Withdrawal: request.Withdrawal}
	case logformat.CloseWallet:
		return &api.Change{Kind: api.ChangeCloseWallet, Wallet: request.Wallet}
	case logformat.ReconcileBusiness:
		return &api.Change{Kind: api.ChangeReconciliation, Reconciliation: request.Reconciliation}
	case logformat.SuspendBusiness, logformat.ResumeBusiness:
		return &api.Change{Kind: api.ChangeSuspension, Suspension: request.GetSuspension()}
	case logformat.SendWalletBatch:
		return &api.Change{Kind: api.ChangeWalletBatch, Batch: request.Batch}
	case logformat.RotateAgent:
		return &api.Change{Kind: api.ChangeRotateAgent, Rotation: request.Rotation}
	case logformat.FreezeBusiness, logformat.FreezeWallet:
		return h.deriveFreeze(request.Wallet)
	}
	return &api.Change{}
}

// deriveFreeze returns the change that freezes a wallet, or the business if walletID is empty. The
// change is empty if that does not exist.
func (h *policyHistory) deriveFreeze(walletID string) *api.Change {
	if wallet := h.wallets[walletID]; wallet != nil {
		frozen := wallet.versions.getCurrent().WalletPolicy
		frozen.Version, frozen.Frozen = frozen.Version+1, true
		return &api.Change{Kind: api.ChangeWalletPolicy, Wallet: walletID, WalletPolicy: &frozen}
	}
	if business := h.business.getCurrent(); business != nil && walletID == "" {
		frozen := *business.BusinessPolicy
		frozen.Version, frozen.Frozen = frozen.Version+1, true
		return &api.Change{Kind: api.ChangeBusinessPolicy, BusinessPolicy: &frozen}
	}
	return &api.Change{}
}

func (h *policyHistory) apply(change *api.Change, logTime int64) error {
	switch {
	case change.Kind == api.ChangeBusinessPolicy:
		if err := policy.ValidateBusiness(change.BusinessPolicy); err != nil {
			return err
		}
		return h.business.add(policy.NewBusiness(change.BusinessPolicy), change.BusinessPolicy.Version, logTime)
	case len(h.business) == 0:
		return errors.New("the first change does not create the business")
	case change.Kind == api.ChangeReconciliation:
		return h.applyReconciliation(change.Reconciliation)
	case change.Kind == api.ChangeSuspension:
		h.suspensions.add(change.Suspension, logTime)
		return nil
	case change.Kind != api.ChangeCreateWallets && h.wallets[change.Wallet] == nil:
		return fmt.Errorf("wallet %q was never created", change.Wallet)
	case change.Kind == api.ChangeWithdrawal:
		h.grantWithdrawal(change)
		return nil
	case change.Kind == api.ChangeWalletPolicy:
		return h.wallets[change.Wallet].addPolicy(change.WalletPolicy, logTime)
	}
	for i := range change.Wallets {
		if created := &change.Wallets[i]; h.wallets[created.ID] == nil {
			h.wallets[created.ID] = &walletHistory{
				chain:  created.Chain,
				grants: make(map[string]withdrawalGrant), finalRequestIDs: make(map[string]api.Status),
			}
			if err := h.wallets[created.ID].addPolicy(&created.Policy, logTime); err != nil {
				return fmt.Errorf("wallet %q: %w", created.ID, err)
			}
		}
	}
	return nil
}

func (w *walletHistory) addPolicy(document *api.WalletPolicy, logTime int64) error {
	// A closed wallet gets further versions only from freezes, which repeat its policy.
	if w.isClosed && policy.HashWallet(document) != policy.HashWallet(w.versions.getCurrent().DeriveClosed()) {
		return errors.New("the wallet is closed")
	}
	if err := policy.ValidateWallet(document, w.chain); err != nil {
		return err
	}
	return w.versions.add(policy.NewWallet(document), document.Version, logTime)
}
