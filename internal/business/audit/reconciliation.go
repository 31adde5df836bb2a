package audit

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

type requestName struct{ wallet, requestID string }

func (h *policyHistory) applyReconciliation(list *api.Reconciliation) error {
	if current := h.business.getCurrent(); list.PolicyVersion != current.Version || !current.Frozen {
		return fmt.Errorf("the reconciliation has policy_version %d, expected %d and a frozen business", list.PolicyVersion, current.Version)
	}
	for _, listed := range list.Payments {
		h.markConsumed(requestName{listed.Wallet, listed.RequestID})
	}
	return nil
}

func (h *policyHistory) markConsumed(name requestName) {
	if h.consumedVersions == nil {
		h.consumedVersions = make(map[requestName]uint64)
	}
	if h.consumedVersions[name] == 0 {
		h.consumedVersions[name] = h.business.getCurrent().Version
	}
}

// checkNotConsumed rejects a payment that was sealed after a recovery or a reconciliation had consumed its request ID.
func (h *policyHistory) checkNotConsumed(sealed *record.Payment) error {
	//guard:reject I3 TestVerifyRejectsASealOfAListedRequestID
	if version := h.consumedVersions[requestName{sealed.Wallet, sealed.RequestID}]; version != 0 && sealed.PolicyVersion.Business > version {
		return errors.New("its request ID was listed as lost before it was sealed")
	}
	return nil
}

// checkLostPayment checks a record for which record.Payment.IsLost holds. That of a dropped log's seal is in no list,
// and follows the first policy if that log alone had the business.
func (v *verifier) checkLostPayment(lost *record.Payment) (*api.Payment, error) {
	if business := v.policies.business.getCurrent(); business == nil || !business.Frozen && business.Version > 1 || lost.Signers != 0 || len(lost.Signature) > 0 {
		return nil, fmt.Errorf("payment %.160q of wallet %.160q is recorded as lost, but it is sealed, or its business was not frozen", lost.RequestID, lost.Wallet)
	}
	v.policies.markConsumed(requestName{lost.Wallet, lost.RequestID})
	return v.records.DescribePayment(lost, api.Address{})
}
