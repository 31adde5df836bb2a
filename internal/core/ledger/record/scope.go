package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// MayBelongTo reports whether key is r's agent or its submitter, or r is a lost payment whose agent is not known.
func (r *Payment) MayBelongTo(key api.Key) bool {
	return key == r.Agent || key == r.Submitter || r.Agent == api.Key{}
}

// GetScope returns the value of TagScope.
func (r *Payment) GetScope() policy.Scope {
	if r.Fields == "" {
		return 0
	}
	return policy.Scope(r.Fields.GetUint(TagScope))
}

// SetScope sets the value of TagScope.
func (r *Payment) SetScope(scope policy.Scope) {
	if scope != r.GetScope() {
		r.Fields = r.Fields.WithUint(TagScope, uint64(scope))
	}
}

// GetGroup returns the value of TagGroup.
func (r *Payment) GetGroup() string {
	if r.Fields == "" {
		return ""
	}
	return r.Fields.GetString(TagGroup)
}

// SetGroup sets the value of TagGroup.
func (r *Payment) SetGroup(group string) {
	if group != r.GetGroup() {
		r.Fields = r.Fields.With(TagGroup, []byte(group))
	}
}

// GetPayeeWallet returns the value of TagPayeeWallet.
func (r *Payment) GetPayeeWallet() string {
	if r.Fields == "" {
		return ""
	}
	return r.Fields.GetString(TagPayeeWallet)
}

// GetSharedAmount returns what r counts in its policy.Counters. The amount of an internal transfer counts when it leaves the business.
func (r *Payment) GetSharedAmount() api.Amount {
	//guard:reject I4 ledger.TestInternalTransferCountsOnlyForItsWallet
	if r.GetPayeeWallet() != "" {
		return 0
	}
	return r.Intent.Amount
}
