package audit

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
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
