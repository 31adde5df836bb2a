package client_test

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// The fixture's wallet has three holders. The other tests of this package pay and withdraw from it.
func TestReadWithholdsAnAddressWithThreeHolders(t *testing.T) {
	f := newFixture(t)
	for reader, expected := range map[*client.Client]api.Address{f.admin: api.WithheldAddress, f.admin.WithUnconfirmedAddresses(): f.wallet.PayerAddress()} {
		wallets := append(collect(reader.ListWallets("acme", "").All(t.Context())), collect(reader.SearchWallets("acme", "rav").All(t.Context()))...)
		if wallets = append(wallets, *must(reader.GetWallet(t.Context(), "acme", "travel"))); len(wallets) != 3 {
			t.Fatalf("the reads returned %d wallets, expected 3", len(wallets))
		}
		for i, wallet := range wallets {
			if wallet.Address != expected || wallet.Policy.Version != 1 {
				t.Errorf("read %d has address %s and policy version %d, expected %s and 1", i, wallet.Address, wallet.Policy.Version, expected)
			}
		}
	}
	for _, text := range []string{api.WithheldAddress.String(), string(must(api.WithheldAddress.MarshalText()))} {
		if _, err := api.ParseAddress(text); err == nil {
			t.Errorf("the text %q of a withheld address is a valid address", text)
		}
	}
}

func TestOpenedWalletWithholdsAnAddressWithThreeHolders(t *testing.T) {
	f := newFixture(t)
	address := must(f.agent.WithUnconfirmedAddresses().OpenWallet(t.Context(), "acme", "travel")).Address()
	if address.Chain != api.ChainSolana || f.wallet.Address() != api.WithheldAddress || f.wallet.PayerAddress() != address {
		t.Errorf("Address() = %s and PayerAddress() = %s, expected only the latter to be %s", f.wallet.Address(), f.wallet.PayerAddress(), address)
	}
}
