package e2e

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/cuvane/cuvane/api"
)

// From release 6 on, a stored cluster has a wallet that was frozen twice, and the policy that was read after each freeze.
const (
	frozenPoliciesName = "frozen-policies.json"
	refrozenBusinessID = "public-test-refrozen"
)

func (f *fixture) populateRepeatedFreeze() {
	f.createBusiness(refrozenBusinessID)
	var policies []api.WalletPolicy
	for range 2 {
		must(f.admin.FreezeWallet(f.Context(), refrozenBusinessID, walletID))
		policies = append(policies, must(f.admin.GetWallet(f.Context(), refrozenBusinessID, walletID)).Policy)
	}
	f.check(os.WriteFile(f.getPath(frozenPoliciesName), must(api.Encode(policies)), 0o600))
}

func (f *fixture) isStoredAtEntryVersion5() bool {
	_, err := os.Stat(f.getPath(frozenPoliciesName))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkStoredFreeze expects that only the stored ID of the second freeze lifts it.
func (f *fixture) checkStoredFreeze() {
	var policies []api.WalletPolicy
	f.check(json.Unmarshal(must(os.ReadFile(f.getPath(frozenPoliciesName))), &policies))
	unfreeze := func(freezeID *api.Hash) error {
		policy := policies[1]
		policy.Version, policy.Frozen, policy.FreezeID = policy.Version+1, false, freezeID
		_, err := f.admin.PutWalletPolicy(f.Context(), refrozenBusinessID, walletID, policy)
		return err
	}
	if problem, _ := errors.AsType[*api.Problem](unfreeze(policies[0].FreezeID)); problem == nil || problem.Code != api.ProblemVersionConflict {
		f.Errorf("the ID of the first freeze returned %v, expected %s", problem, api.ProblemVersionConflict)
	}
	f.check(unfreeze(policies[1].FreezeID))
	f.check(f.payTo(must(f.agent.OpenWallet(f.Context(), refrozenBusinessID, walletID)), "new", policies[1].Payees[0], 1))
}
