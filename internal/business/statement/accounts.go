package statement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

// An account is one wallet's activity, with what the payments have explained of it.
type account struct {
	walletID, group string
	policyVersion   uint64
	address         api.Address
	settlement.Activity
	// unmatched maps a reference to the outgoing movement that has it and no payment yet.
	unmatched map[string]settlement.Movement
	// paid sums the settled payments.
	paid api.Amount
	// internalIn sums the settled payments from the business's wallets to this one.
	internalIn      api.Amount
	internalInCount uint64
	// unidentified holds the payments that may have executed with bytes that the cluster does not know.
	unidentified []unidentifiedPayment
}

type unidentifiedPayment struct {
	payment *api.Payment
	// isSettled says that the stored bytes have executed too.
	isSettled bool
}

// accounts matches payments with movements. It does no I/O.
type accounts struct {
	table
	since, until time.Time
	dimensions   []Dimension
	list         []*account
	byID         map[string]*account
	byAddress    map[api.Address]*account
	differences  []Difference
}

func newAccounts(since, until time.Time, dimensions []Dimension) *accounts {
	return &accounts{
		table: table{rows: make(map[rowKey]*Row)}, since: since, until: until, dimensions: dimensions,
		byID: make(map[string]*account), byAddress: make(map[api.Address]*account),
	}
}

func (a *accounts) addWallet(wallet *api.Wallet) {
	added := &account{walletID: wallet.ID, group: wallet.Policy.Group, policyVersion: wallet.Policy.Version, address: wallet.Address}
	a.list, a.byID[wallet.ID], a.byAddress[wallet.Address] = append(a.list, added), added, added
}

func (w *account) setActivity(activity settlement.Activity) {
	w.Activity, w.unmatched = activity, make(map[string]settlement.Movement)
	for _, movement := range activity.Movements {
		if movement.Sent > 0 {
			w.unmatched[movement.Reference] = movement
		}
	}
}

// listUnmatchedTransfers returns the outgoing transfers without a payment, in the order of their IDs.
func (w *account) listUnmatchedTransfers() []settlement.Movement {
	return slices.SortedFunc(maps.Values(w.unmatched), func(a, b settlement.Movement) int { return strings.Compare(a.TransactionID, b.TransactionID) })
}

// newRowKey keeps the selected dimensions. payment is nil for an item that is no payment.
func (a *accounts) newRowKey(item Item, w *account, payment *api.Payment) rowKey {
	all, key := Key{Group: w.group, Wallet: w.walletID, Chain: w.address.Chain.String()}, rowKey{item: item}
	if payment != nil && slices.Contains(a.dimensions, ByGroup) && payment.PolicyVersion.Wallet != w.policyVersion && payment.PolicyVersion.Wallet != 0 {
		key.policy = policyReference{w.walletID, payment.PolicyVersion.Wallet}
	}
	if payment != nil {
		all.Agent = payment.Agent.String()
	}
	if payment != nil && item != ItemInternalOut { // A row for each funded wallet would hide the real payees.
		all.Payee = payment.Intent.Payee.String()
	}
	for _, dimension := range a.dimensions {
		*key.selectField(dimension) = all.GetValue(dimension)
	}
	return key
}

// addPayment takes any payment of the business, at most once.
func (a *accounts) addPayment(payment *api.Payment) error {
	w := a.byID[payment.Wallet]
	mayBeSigned := payment.Status == api.StatusSigned || payment.Status == api.StatusFailed || payment.HasUnknownOutcome()
	if w == nil || !mayBeSigned || payment.Intent.Asset != api.AssetUSDC {
		return nil
	}
	transfer, err := settlement.DecodeTransfer(payment, w.address)
	if err != nil {
		return err
	}
	reference := transfer.GetReference()
	movement, isSettled := w.unmatched[reference]
	if isSettled = isSettled && movement.Sent == payment.Intent.Amount; isSettled {
		delete(w.unmatched, reference)
		a.addSettledPayment(w, payment)
	}
	if reference == "" || payment.MayHaveOtherSignature {
		w.unidentified = append(w.unidentified, unidentifiedPayment{payment, isSettled})
	} else if !isSettled {
		a.addUnsettledPayment(w, payment)
	}
	return nil
}

// addSettledPayment takes a transfer to any wallet of the business for an internal one, whatever caps it counted against.
func (a *accounts) addSettledPayment(w *account, payment *api.Payment) {
	item := ItemSettled
	if target := a.byAddress[payment.Intent.Payee]; target != nil {
		item = ItemInternalOut
		a.addAmount(&target.internalIn, payment.Intent.Amount)
		target.internalInCount++
	} else if payment.PayeeWallet != "" { // The target is newer than the list of wallets.
		item = ItemInternalOut
	} else if payment.Withdrawal != nil {
		item = ItemWithdrawals
	}
	a.addAmount(&w.paid, payment.Intent.Amount)
	a.addRow(a.newRowKey(item, w, payment), 1, payment.Intent.Amount)
}

func (a *accounts) addUnsettledPayment(w *account, payment *api.Payment) {
	isPurchase := payment.Status != api.StatusRefused && payment.Withdrawal == nil && payment.PayeeWallet == "" && a.byAddress[payment.Intent.Payee] == nil
	if isPurchase && !payment.DecidedAt.Before(a.since) && payment.DecidedAt.Before(a.until) {
		a.addRow(a.newRowKey(ItemUnsettled, w, payment), 1, payment.Intent.Amount)
	}
}

// matchByAmount gives each unidentified payment of w at most one of the transfers that no stored bytes explain.
func (a *accounts) matchByAmount(w *account) {
	referencesByAmount := make(map[api.Amount][]string)
	for _, transfer := range w.listUnmatchedTransfers() {
		referencesByAmount[transfer.Sent] = append(referencesByAmount[transfer.Sent], transfer.Reference)
	}
	for _, candidate := range w.unidentified {
		amount := candidate.payment.Intent.Amount
		if references := referencesByAmount[amount]; len(references) > 0 {
			delete(w.unmatched, references[0])
			referencesByAmount[amount] = references[1:]
			a.addSettledPayment(w, candidate.payment)
		} else if !candidate.isSettled {
			a.addUnsettledPayment(w, candidate.payment)
		}
	}
}

// closeAccounts follows the last addPayment. It adds the items that are no payments, and checks each wallet's sum.
func (a *accounts) closeAccounts() {
	for _, w := range a.list {
		a.matchByAmount(w)
	}
	for _, w := range a.list {
		a.closeAccount(w)
	}
}

func (a *accounts) closeAccount(w *account) {
	addItem := func(item Item, count uint64, amount api.Amount) { a.addRow(a.newRowKey(item, w, nil), count, amount) }
	addDifference := func(item Item, amount api.Amount, format string, arguments ...any) {
		addItem(item, 1, amount)
		a.differences = append(a.differences, Difference{w.walletID, fmt.Sprintf(format, arguments...)})
	}
	// Both sides sum the wallet's rows, so a transfer that was dropped or counted twice on the way also shows.
	credit, debit := w.Opening, w.Closing
	a.addAmount(&debit, w.paid)
	for _, transfer := range w.listUnmatchedTransfers() {
		a.addAmount(&debit, transfer.Sent)
		addDifference(ItemUnexplainedOut, transfer.Sent, "transaction %s sent %s USDC, and is no payment that the cluster lists", transfer.TransactionID, transfer.Sent)
	}
	var received api.Amount
	var receivedCount uint64
	for _, movement := range w.Movements {
		if a.addAmount(&received, movement.Received); movement.Received > 0 {
			receivedCount++
		}
	}
	addItem(ItemOpening, 0, w.Opening)
	addItem(ItemDeposits, receivedCount-min(receivedCount, w.internalInCount), received-min(received, w.internalIn))
	addItem(ItemInternalIn, w.internalInCount, w.internalIn)
	addItem(ItemClosing, 0, w.Closing)
	a.addAmount(&credit, max(received, w.internalIn))
	const format = "the closing balance of %s USDC is %s %s than the opening balance and the transfers give"
	if credit > debit {
		addDifference(ItemUnexplainedOut, credit-debit, format, w.Closing, credit-debit, "less")
	} else if debit > credit {
		addDifference(ItemUnexplainedIn, debit-credit, format, w.Closing, debit-credit, "more")
	}
}
