package policyfile_test

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func newWalletPolicy(limit, dailyCap api.Amount, agents ...byte) *api.WalletPolicy {
	policy := &api.WalletPolicy{PerPaymentLimit: limit, DailyCap: dailyCap}
	for _, agent := range agents {
		policy.Agents = append(policy.Agents, api.Key{agent})
	}
	return policy
}

func TestContentShowsTheBaseOfAnEdit(t *testing.T) {
	previous, current := newWalletPolicy(5, 100, 1, 2), newWalletPolicy(5, 50, 1)
	for name, test := range map[string]struct {
		edited   *api.WalletPolicy
		expected bool
	}{
		"edit of previous":              {newWalletPolicy(6, 100, 1, 2), true},
		"overlapping edit of previous":  {newWalletPolicy(5, 200, 1, 2), true},
		"edit of current":               {newWalletPolicy(6, 50, 1), false},
		"partial rollback with an edit": {newWalletPolicy(6, 100, 1), false},
		"rollback":                      {newWalletPolicy(5, 100, 2, 1), false},
	} {
		if actual, err := policyfile.IsBasedOnPrevious(previous, current, test.edited); actual != test.expected || err != nil {
			t.Errorf("%s: got %t and error %v, expected %t", name, actual, err, test.expected)
		}
	}
}

func TestContentShowsTheBaseOfAnEditOfTheSameValue(t *testing.T) {
	isStale, err := policyfile.IsBasedOnPrevious(newWalletPolicy(5, 100), newWalletPolicy(5, 50), newWalletPolicy(5, 200))
	if err != nil {
		t.Fatal(err)
	}
	if !isStale {
		err = fmt.Errorf("got %t for an edit of the previous version's daily_cap, expected true", isStale)
	}
	knownbug.ExpectFailure(t, err)
}

func TestCorrectionOfTheLatestTierIsNotStale(t *testing.T) {
	previous, current, corrected := newWalletPolicy(5, 100), newWalletPolicy(5, 100), newWalletPolicy(5, 100)
	current.Approvals, corrected.Approvals = []api.ApprovalTier{{Above: 400, Required: 1}}, []api.ApprovalTier{{Above: 40, Required: 1}}
	for edited, expected := range map[*api.WalletPolicy]bool{corrected: false, newWalletPolicy(6, 100): true} {
		if actual, err := policyfile.IsBasedOnPrevious(previous, current, edited); actual != expected || err != nil {
			t.Errorf("approvals %v: got %t and error %v, expected %t", edited.Approvals, actual, err, expected)
		}
	}
}

// The file equals a stale one that adds another agent.
func TestReplacementOfTheLatestKeyIsAmbiguous(t *testing.T) {
	isStale, err := policyfile.IsBasedOnPrevious(newWalletPolicy(5, 100, 1), newWalletPolicy(5, 100, 1, 2), newWalletPolicy(5, 100, 1, 3))
	if !isStale || err != nil {
		t.Errorf("got %t and error %v, expected true", isStale, err)
	}
}
