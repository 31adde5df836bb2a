package logformat

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestItemLimitsApplyFromEntryVersion2(t *testing.T) {
	const tier = `{"above":"1","required":1}`
	call := SignedCall{Kind: PutWalletPolicy, Target: "/v1/businesses/a/wallets/w/policy", Body: []byte(
		`{"version":2,"agents":[],"payees":[],"per_payment_limit":"1","daily_cap":"1","approvals":[` +
			strings.Repeat(tier+",", api.MaxApprovalTiers) + tier + "]}")}
	if _, err := call.ParseAt(EntryVersion1); err != nil {
		t.Errorf("version 1 gives %v, expected the ledger to judge the policy", err)
	}
	if _, err := call.ParseAt(EntryVersion2); err == nil {
		t.Error("version 2 parses a policy with too many approval tiers")
	}
}
