package statement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/core/chain"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

var (
	since                = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	buyer, other, seller = newAddress(1), newAddress(2), newAddress(3)
)

func newAddress(number byte) api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: [32]byte{number}}
}

// newPayment returns a payment of the wallet "buyer", and the movement of its execution.
func newPayment(t *testing.T, payee api.Address, edit func(*api.Payment)) (*api.Payment, settlement.Movement) {
	const amount = 10
	transaction, err := solanachain.BuildTransfer(chain.Transfer{Wallet: buyer, Payee: payee, Amount: amount}, solanachain.BuildOptions{})
	if err != nil {
		t.Fatal(err)
	}
	payment := &api.Payment{
		Wallet: "buyer", Status: api.StatusSigned, Intent: api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount},
		Transaction: transaction, Signature: make([]byte, 64), DecidedAt: since,
	}
	transfer, err := settlement.DecodeTransfer(payment, buyer)
	if err != nil {
		t.Fatal(err)
	}
	movement := settlement.Movement{Sent: amount, Reference: transfer.GetReference(), TransactionID: "T"}
	if edit != nil {
		edit(payment)
	}
	return payment, movement
}

func TestEachTransferIsExplainedOrNamed(t *testing.T) {
	purchase, purchased := newPayment(t, seller, nil)
	earlier, _ := newPayment(t, seller, func(p *api.Payment) { p.DecidedAt = since.Add(-time.Second) })
	withdrawal, _ := newPayment(t, seller, func(p *api.Payment) { p.Withdrawal = &api.Withdrawal{Asset: api.AssetUSDC} })
	lost, _ := newPayment(t, seller, func(p *api.Payment) { p.Status, p.IsBeforeRecovery = api.StatusRefused, true })
	signedTwice, _ := newPayment(t, seller, func(p *api.Payment) { p.MayHaveOtherSignature = true })
	topUp, toppedUp := newPayment(t, other, nil)
	otherBytes, deposit := settlement.Movement{Sent: 10, Reference: "other", TransactionID: "U"}, settlement.Movement{Received: 13}
	type movements = []settlement.Movement
	for _, test := range []struct {
		payment  *api.Payment
		moved    movements
		closing  api.Amount
		other    settlement.Activity
		expected string
	}{
		{payment: purchase, moved: movements{purchased, deposit}, closing: 103, expected: "deposits=13 settled_purchases=10"},
		{payment: purchase, closing: 100, expected: "unsettled_purchases=10"},
		{payment: earlier, moved: movements{purchased}, closing: 90, expected: "settled_purchases=10"},
		{payment: earlier, closing: 100},
		{payment: withdrawal, moved: movements{purchased}, closing: 90, expected: "withdrawals=10"},
		{payment: withdrawal, closing: 100},
		{payment: lost, moved: movements{otherBytes}, closing: 90, expected: "settled_purchases=10"},
		{payment: lost, closing: 100},
		{payment: signedTwice, moved: movements{purchased, otherBytes}, closing: 80, expected: "settled_purchases=20"},
		{payment: signedTwice, moved: movements{purchased}, closing: 90, expected: "settled_purchases=10"},
		{
			payment: topUp, moved: movements{toppedUp}, closing: 90, other: settlement.Activity{Closing: 13, Movements: movements{deposit}},
			expected: "deposits=3 internal_transfers_in=10 internal_transfers_out=10",
		},
		{
			payment: topUp, moved: movements{toppedUp}, closing: 90,
			expected: "internal_transfers_in=10 internal_transfers_out=10 unexplained_out=10 other: the closing balance of 0.000000 USDC is 0.000010 less",
		},
		{payment: purchase, moved: movements{otherBytes}, closing: 90, expected: "unexplained_out=10 unsettled_purchases=10 buyer: transaction U sent 0.000010"},
		{payment: purchase, closing: 90, expected: "unexplained_out=10 unsettled_purchases=10 buyer: the closing balance of 0.000090 USDC is 0.000010 less"},
		{payment: earlier, closing: 101, expected: "unexplained_in=1 buyer: the closing balance of 0.000101 USDC is 0.000001 more"},
	} {
		a := newAccounts(since, since.AddDate(0, 1, 0), nil)
		a.addWallet(&api.Wallet{ID: "buyer", Address: buyer})
		a.addWallet(&api.Wallet{ID: "other", Address: other})
		a.byID["buyer"].setActivity(settlement.Activity{Opening: 100, Closing: test.closing, Movements: test.moved})
		a.byID["other"].setActivity(test.other)
		if err := a.addPayment(test.payment); err != nil {
			t.Fatal(err)
		}
		a.closeAccounts()
		var parts []string
		_, rows := a.listRows()
		for _, row := range rows {
			if row.Item != ItemOpening && row.Item != ItemClosing {
				parts = append(parts, fmt.Sprintf("%s=%d", row.Item, row.Amount))
			}
		}
		for _, difference := range a.differences {
			parts = append(parts, difference.Wallet+": "+difference.Detail)
		}
		if text := strings.Join(parts, " "); text != test.expected && (len(a.differences) != 1 || !strings.Contains(test.expected, ":") || !strings.HasPrefix(text, test.expected)) {
			t.Errorf("the statement is %q, expected %q", text, test.expected)
		}
	}
}
