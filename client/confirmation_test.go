package client_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Only operators 1 to 3 confirm the fixture's wallets.
func TestNodeCannotHideUnconfirmedOperators(t *testing.T) {
	f := newFixture(t)
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		answer := forward()
		before, after, isMarked := strings.Cut(answer.body, `,"unconfirmed_operators":[4,5]`)
		if answer.body = before + after; !isMarked {
			t.Errorf("the node did not mark the wallet: %s", answer.body)
		}
		return answer
	})
	listed := collect(f.admin.ListWallets("acme", "").All(t.Context()))
	for _, wallet := range append(listed[:1], *must(f.admin.GetWallet(t.Context(), "acme", "travel"))) {
		if !slices.Equal(wallet.UnconfirmedOperators, []int{4, 5}) {
			t.Errorf("UnconfirmedOperators = %v, expected [4 5]", wallet.UnconfirmedOperators)
		}
	}
}

// The fixture's wallets have three holders.
func TestCreationWithholdsAnAddressWithThreeHolders(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	wallets := []api.NewWallet{{ID: "new", Chain: api.ChainSolana, Policy: f.newPolicy(1)}}
	if created, err := f.admin.CreateWallets(t.Context(), "acme", wallets); created != nil || !errors.Is(err, client.ErrUnconfirmedWallet) {
		t.Errorf("CreateWallets = %v, %v, expected only ErrUnconfirmedWallet", created, err)
	}
	if created := must(f.admin.WithUnconfirmedAddresses().CreateWallets(t.Context(), "acme", wallets)); len(created[0].UnconfirmedOperators) != 2 {
		t.Errorf("the wallet is %+v, expected two unconfirmed operators", created[0])
	}
}
