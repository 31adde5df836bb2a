package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A withdrawalGrant is a withdrawal that the admin quorum authorized under policyVersion.
type withdrawalGrant struct {
	withdrawal    api.Withdrawal
	policyVersion api.PolicyVersion
	expiresAt     int64
}

func (h *policyHistory) grantWithdrawal(change *api.Change) {
	wallet := h.wallets[change.Wallet]
	version := api.PolicyVersion{Business: uint64(len(h.business)), Wallet: uint64(len(wallet.versions))}
	wallet.grants[change.RequestID] = withdrawalGrant{*change.Withdrawal, version, change.Time.Add(api.WithdrawalLifetime).UnixMilli()}
}

// checkDelay requires that the quorum of a delayed change signed it long enough ago. checkSenders must have passed.
func (v *verifier) checkDelay(calls []logformat.SignedCall, change *api.Change) error {
	business := v.policies.business.getCurrent()
	if business == nil {
		return nil
	}
	votes := record.SelectVotes(slices.Clone(calls), business, business.IsAdmin)
	var wallet *policy.Wallet
	if history := v.policies.wallets[change.Wallet]; history != nil {
		wallet = history.versions.getCurrent()
	}
	if !business.DelaysChange(change, wallet, len(votes)) {
		return nil
	}
	latestTimestamp := change.Time.Add(api.MaxClockSkew).UnixMilli() - business.GetWithdrawalDelay()
	votes = slices.DeleteFunc(votes, func(vote logformat.SignedCall) bool { return vote.Timestamp > latestTimestamp })
	//guard:reject I1 TestVerifyChecksTheWithdrawalDelay
	if len(votes) < business.GetQuorum() {
		return fmt.Errorf("the change took effect before the %d s of withdrawal_delay_seconds had passed", business.WithdrawalDelaySeconds)
	}
	return nil
}

// checkWithdrawal consumes the authorization of a sealed withdrawal.
func (v *verifier) checkWithdrawal(record *record.Payment, transaction []byte, business *policy.Business, address api.Address) error {
	grants, withdrawal := v.policies.wallets[record.Wallet].grants, record.Withdrawal
	grant := grants[record.RequestID]
	delete(grants, record.RequestID)
	switch {
	case grant.withdrawal != *withdrawal:
		return errors.New("the admin quorum did not authorize this withdrawal, or it was signed before")
	case grant.policyVersion != record.PolicyVersion || record.EvaluatedAt >= grant.expiresAt:
		return errors.New("its authorization had ended")
	case !business.IsAdmin(record.Agent):
		return fmt.Errorf("key %s was not an admin", record.Agent)
	}
	limits := policy.GetWithdrawalLimits(withdrawal, record.EvaluatedAt)
	limits.AllowsUnexecutableSOL = true // The withdrawal may precede entry version 3, and such a transaction moves no money.
	return v.checkTransaction(transaction, chain.NewWithdrawalTransfer(address, withdrawal), limits)
}
