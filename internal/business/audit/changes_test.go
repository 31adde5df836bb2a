package audit

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// addManyChanges gives the history several excerpts, and policies that are stored only as a revocation.
func (f *fixture) addManyChanges(t *testing.T) {
	ctx, revoked := t.Context(), client.GenerateKey().Public()
	document := must(f.admin.GetWallet(ctx, business, walletID)).Policy
	document.Version, document.Agents, document.BaseVersion = document.Version+1, append(document.Agents, revoked), 0
	for _, admin := range []*client.Client{f.admin, f.secondAdmin} {
		_, _ = admin.PutWalletPolicy(ctx, business, walletID, document) // The first admin's call is pending.
	}
	rotation := api.AgentRotation{OldKey: revoked, Wallets: []string{walletID}}
	_ = f.admin.RotateAgent(ctx, business, rotation)
	must(0, f.secondAdmin.RotateAgent(ctx, business, rotation))
	platform := f.admin.WithKey(client.PrivateKey(f.cluster.PlatformKey))
	for range maxExcerptChangeCount / 2 {
		must(0, platform.SuspendBusiness(ctx, business, "unpaid"))
		must(0, platform.ResumeBusiness(ctx, business))
	}
}

func TestFetchedChangesEqualTheListedHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addManyChanges(t)
	var expected []api.Change
	for change, err := range f.admin.ListHistory(business, "").All(t.Context()) {
		if must(0, err); change.Cause != (api.Hash{}) {
			change.SentBy, change.Required = nil, 0
		}
		expected = append(expected, change)
	}
	slices.Reverse(expected)
	if actual := must(FetchChanges(t.Context(), f.admin, business)); !bytes.Equal(encodeLine(actual), encodeLine(expected)) {
		t.Errorf("the changes are %s, expected %s", encodeLine(actual), encodeLine(expected))
	}
}

func TestFetchedChangesAreCompleteAndUnchanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addManyChanges(t)
	stored, recovery, err := fetchStoredChanges(t.Context(), f.admin, business)
	must(0, err)
	must(0, stored.attest(t.Context(), f.admin, business, recovery))
	const hashError, orderError = "is not that of this replica's events", "expected ascending positions"
	last := len(stored) - 1
	for name, test := range map[string]struct {
		forged   storedChanges
		expected string
	}{
		"without the first":     {stored[1:], hashError},
		"without a late one":    {slices.Concat(stored[:last-1], stored[last:]), hashError},
		"without the latest":    {stored[:last], "the latest change is event"},
		"with another record":   {slices.Concat(storedChanges{{Sequence: 1, Record: stored[1].Record}}, stored[1:]), hashError},
		"with position 0":       {slices.Concat(storedChanges{{Record: stored[1].Record}}, stored), orderError},
		"with a later position": {slices.Concat(stored[:last], storedChanges{{Sequence: 1 << 20, Record: stored[1].Record}}, stored[last:]), orderError},
	} {
		if err := test.forged.attest(t.Context(), f.admin, business, recovery); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the error is %v, expected one with %q", name, err, test.expected)
		}
	}
}
