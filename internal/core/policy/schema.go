package policy

import "github.com/cuvane/cuvane/api"

// The values of api.PolicySchemaVersion that added keys.
const (
	feeCapSchema     = 2
	scopedCapsSchema = 3
	passkeySchema    = 3
	readerSchema     = 3
	sharedCapsSchema = 4
)

// FindRemovedKey returns the newest key that current has and next lacks, and the policy schema that added
// it. It ignores the keys of schema 1, which every client knows, and returns zero values if there is no other.
func FindRemovedKey(current, next *api.WalletPolicy) (key string, schema int) {
	switch {
	//guard:reject I4 ledger.TestEarlierClientCannotRemoveASharedCap
	case current.Group != "" && next.Group == "":
		return "group", sharedCapsSchema
	case current.InternalTransfers != nil && next.InternalTransfers == nil:
		return "internal_transfers", sharedCapsSchema
	case len(current.AgentLimits) > 0 && len(next.AgentLimits) == 0:
		return "agent_limits", scopedCapsSchema
	case current.UnlistedPayees != nil && next.UnlistedPayees == nil:
		return "unlisted_payees", scopedCapsSchema
	case NamesApprovers(current) && !NamesApprovers(next):
		return "the approvers of a tier", passkeySchema
	case current.DailyFeeCapLamports != nil && next.DailyFeeCapLamports == nil:
		return "daily_fee_cap_lamports", feeCapSchema
	case current.DailyFeeCapWei != nil && next.DailyFeeCapWei == nil:
		return "daily_fee_cap_wei", feeCapSchema
	}
	return "", 0
}

// FindRemovedBusinessKey is FindRemovedKey for a business policy. It ignores readers unless checksReaders is set.
func FindRemovedBusinessKey(current, next *api.BusinessPolicy, checksReaders bool) (key string, schema int) {
	switch {
	//guard:reject I1 ledger.TestEarlierClientCannotRemoveTheDelay
	case current.WithdrawalDelaySeconds != 0 && next.WithdrawalDelaySeconds == 0:
		return "withdrawal_delay_seconds", sharedCapsSchema
	//guard:reject I4 ledger.TestEarlierClientCannotRemoveASharedCap
	case current.MonthlyCap != nil && next.MonthlyCap == nil:
		return "monthly_cap", sharedCapsSchema
	//guard:reject I4 ledger.TestEarlierClientCannotRemoveASharedCap
	case len(current.Groups) > 0 && len(next.Groups) == 0:
		return "groups", sharedCapsSchema
	case len(current.People) > 0 && len(next.People) == 0:
		return "people", passkeySchema
	case len(current.PayeeNames) > 0 && len(next.PayeeNames) == 0:
		return "payee_names", passkeySchema
	case checksReaders && len(current.Readers) > 0 && len(next.Readers) == 0:
		return "readers", readerSchema
	}
	return "", 0
}
