package cli

import (
	"encoding/base64"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func iterateItems[T any](items ...T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		_ = slices.ContainsFunc(items, func(item T) bool { return !yield(item, nil) })
	}
}

// checkSenders returns the first error of the lines of wallets "w" and "other", which have addresses and were created after the
// recovery if isRecreated. Each line is "WALLET" or "WALLET,MORE_KEYS".
func checkSenders(t *testing.T, transaction []byte, addresses [2]api.Address, isRecreated bool, lines ...string) error {
	t.Helper()
	history := []api.Change{{BusinessPolicy: &api.BusinessPolicy{Version: 2, Frozen: true}}}
	business, err := reconcile.Load(reconcile.Source{
		Wallets:      iterateItems(api.Wallet{ID: "w", Chain: addresses[0].Chain, Address: addresses[0]}, api.Wallet{ID: "other", Chain: addresses[1].Chain, Address: addresses[1]}),
		Unreconciled: iterateItems[api.LostPayment](),
		ListHistory: func(_ string, kind api.ChangeKind) iter.Seq2[api.Change, error] {
			if kind == "" && isRecreated {
				return iterateItems(api.Change{Wallets: []api.NewWallet{{ID: "w"}, {ID: "other"}}})
			}
			return iterateItems(history...)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	check := business.NewSenderCheck()
	for _, line := range lines {
		var senders []sentLine
		walletID, _, _ := strings.Cut(line, ",")
		_, _, err := parseLostPayments("acme", fmt.Appendf(nil, `{"wallet": %q, "request_id": "order", "payee": "%s", "amount": "12.50", "transaction": %q%s}`,
			walletID, api.Address{Chain: addresses[0].Chain, Bytes: [32]byte{2}}, base64.StdEncoding.EncodeToString(transaction), line[len(walletID):]), &senders)
		if err == nil {
			err = check.CheckLine(senders[0].line, senders[0].sender)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the error is %v, expected %s", err, expected)
	}
}

func TestLineMustNotHaveTheTransactionOfAnotherWallet(t *testing.T) {
	for chainID, transactions := range buildLostTransactions(t) {
		sender, second, third := api.Address{Chain: chainID, Bytes: [32]byte{1}}, api.Address{Chain: chainID, Bytes: [32]byte{3}}, api.Address{Chain: chainID, Bytes: [32]byte{4}}
		transaction := transactions[0]
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{sender, second}, false, "w"), "<nil>")
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, sender}, true, "w"), `is one of wallet "other"`)
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{sender, second}, false, fmt.Sprintf(`w, "sender": "%s"`, second)), "but transaction is from")
		// The sender is a lost wallet.
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, third}, false, "w"), "but its transaction is from")
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, third}, true, "w", "w"), "<nil>")
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, third}, true, "other", "w"), `is one of wallet "other"`)
	}
}

func TestLineMustNotHaveTheEIP1559TransactionOfAnotherWallet(t *testing.T) {
	transaction := buildLostTransactions(t)[api.ChainBase][1]
	key, _ := crypto.ToECDSA(slices.Repeat([]byte{1}, 32))
	payload, _ := evm.New(cluster.NewDefaultBaseSettings()).DerivePayload(transaction)
	signature, err := crypto.Sign(payload, key)
	if err != nil {
		t.Fatal(err)
	}
	sender, second := api.Address{Chain: api.ChainBase}, api.Address{Chain: api.ChainBase, Bytes: [32]byte{3}}
	copy(sender.Bytes[:], crypto.PubkeyToAddress(key.PublicKey).Bytes())
	for _, evidence := range []string{fmt.Sprintf(`, "transaction_id": "0x%x"`, signature), fmt.Sprintf(`, "sender": "%s"`, sender)} {
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{sender, second}, false, "w"+evidence), "<nil>")
		expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, sender}, false, "w"+evidence), `is one of wallet "other"`)
	}
	expectErrorText(t, checkSenders(t, transaction, [2]api.Address{second, sender}, false, "w"), "names no sender")
}
