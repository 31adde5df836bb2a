// Package statement accounts for a business's USDC in one month. The chains give the balances and the transfers, and the
// cluster's payments say what each outgoing transfer was for. What the two do not explain is a Difference.
package statement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Item names a line of a statement.
type Item string

// The items. The closing balance is the opening balance plus the incoming items and minus the outgoing ones.
// ItemUnsettled is no part of that sum.
const (
	ItemOpening        Item = "opening_balance"
	ItemDeposits       Item = "deposits"
	ItemInternalIn     Item = "internal_transfers_in"
	ItemInternalOut    Item = "internal_transfers_out"
	ItemSettled        Item = "settled_purchases"
	ItemWithdrawals    Item = "withdrawals"
	ItemUnexplainedIn  Item = "unexplained_in"
	ItemUnexplainedOut Item = "unexplained_out"
	ItemClosing        Item = "closing_balance"
	ItemUnsettled      Item = "unsettled_purchases"
)

var items = []Item{
	ItemOpening, ItemDeposits, ItemInternalIn, ItemInternalOut, ItemSettled, ItemWithdrawals, ItemUnexplainedIn, ItemUnexplainedOut, ItemClosing, ItemUnsettled,
}

// Dimension names a field of Key by which rows can be grouped.
type Dimension string

// The dimensions.
const (
	ByGroup  Dimension = "group"
	ByWallet Dimension = "wallet"
	ByChain  Dimension = "chain"
	ByPayee  Dimension = "payee"
	ByAgent  Dimension = "agent"
)

// Dimensions lists them all.
var Dimensions = []Dimension{ByGroup, ByWallet, ByChain, ByPayee, ByAgent}

// Key identifies a row among those of its item. A field is empty if it is not selected, or does not apply.
type Key struct {
	// Group is the wallet's when it made a payment. For the other items it is the wallet's current one.
	Group  string `json:"group,omitzero"`
	Wallet string `json:"wallet,omitzero"`
	Chain  string `json:"chain,omitzero"`
	Payee  string `json:"payee,omitzero"`
	Agent  string `json:"agent,omitzero"`
}

func (k *Key) selectField(dimension Dimension) *string {
	switch dimension {
	case ByGroup:
		return &k.Group
	case ByWallet:
		return &k.Wallet
	case ByChain:
		return &k.Chain
	case ByPayee:
		return &k.Payee
	}
	return &k.Agent
}

// GetValue returns the field that dimension names.
func (k Key) GetValue(dimension Dimension) string { return *k.selectField(dimension) }

// Row is a sum of transfers or, with a Count of zero, of balances.
type Row struct {
	Item Item `json:"item"`
	Key
	// PayeeName is from the business's current payee_names.
	PayeeName string     `json:"payee_name,omitzero"`
	Count     uint64     `json:"count"`
	Amount    api.Amount `json:"amount"`
}

// A Difference is an amount of one wallet that no payment and no transfer explains.
type Difference struct {
	Wallet string `json:"wallet"`
	Detail string `json:"detail"`
}

// Statement covers the blocks from Since to before Until. It adds up if Differences is empty.
type Statement struct {
	Business string    `json:"business"`
	Since    time.Time `json:"since"`
	Until    time.Time `json:"until"`
	// FinalizedUntil has each chain whose finalized blocks end before Until, with the time up to which it is covered.
	FinalizedUntil map[api.Chain]time.Time `json:"finalized_until,omitempty"`
	// Totals has one row for each item, except for the unexplained ones without an amount.
	Totals []Row `json:"totals"`
	// Rows divides Totals by the selected dimensions, and omits sums of zero.
	Rows        []Row        `json:"rows"`
	Differences []Difference `json:"differences,omitempty"`
}

type rowKey struct {
	item Item
	Key
	// policy is set while Group is unknown.
	policy policyReference
}

// A table sums rows. Its first overflow is sticky in err.
type table struct {
	rows map[rowKey]*Row
	err  error
}

func (t *table) addAmount(sum *api.Amount, amount api.Amount) {
	var fits bool
	if *sum, fits = sum.Add(amount); !fits {
		t.err = cmp.Or(t.err, fmt.Errorf("a sum exceeds the maximum amount %s", ^api.Amount(0)))
	}
}

func (t *table) addRow(key rowKey, count uint64, amount api.Amount) {
	if amount == 0 {
		return
	}
	if t.rows[key] == nil {
		t.rows[key] = &Row{Item: key.item, Key: key.Key}
	}
	t.rows[key].Count += count
	t.addAmount(&t.rows[key].Amount, amount)
}

// listRows returns the totals, and the rows by item and then with the largest first.
func (t *table) listRows() (totals, rows []Row) {
	for _, item := range items {
		totals = append(totals, Row{Item: item})
	}
	for row := range maps.Values(t.rows) {
		total := &totals[slices.Index(items, row.Item)]
		total.Count += row.Count
		t.addAmount(&total.Amount, row.Amount)
		rows = append(rows, *row)
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(slices.Index(items, a.Item), slices.Index(items, b.Item)), cmp.Compare(b.Amount, a.Amount),
			cmp.Compare(a.Group, b.Group), cmp.Compare(a.Wallet, b.Wallet), cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Payee, b.Payee), cmp.Compare(a.Agent, b.Agent))
	})
	return slices.DeleteFunc(totals, func(total Row) bool {
		return total.Amount == 0 && (total.Item == ItemUnexplainedIn || total.Item == ItemUnexplainedOut)
	}), rows
}
