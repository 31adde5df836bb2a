package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// FormatTotals returns one row for each counter in the offsets of lines, with their sum. A reader of a list must be able to see
// offsets that its lines do not justify, so nothing here depends on the lines' own amounts.
func FormatTotals(lines []api.LostPayment) string {
	type total struct {
		amount api.Amount
		fees   map[api.Chain]uint64
		count  int
	}
	totals := make(map[string]*total)
	for i := range lines {
		for _, offset := range lines[i].Offsets {
			name := formatCounter(&lines[i], &offset)
			if totals[name] == nil {
				totals[name] = &total{fees: make(map[api.Chain]uint64)}
			}
			t, chainID := totals[name], lines[i].Payee.Chain
			sum := record.Cost{Amount: uint64(t.amount), Fee: t.fees[chainID]}.Add(record.GetOffsetCost(&offset))
			t.amount, t.fees[chainID], t.count = api.Amount(sum.Amount), sum.Fee, t.count+1
		}
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t := totals[name]
		fmt.Fprintf(&text, "  %s: $%s in %d lines", name, t.amount, t.count)
		if fee := t.fees[api.ChainSolana]; fee > 0 {
			fmt.Fprintf(&text, ", %d lamports", fee)
		}
		if fee := t.fees[api.ChainBase]; fee > 0 {
			fmt.Fprintf(&text, ", %d wei", fee)
		}
		text.WriteByte('\n')
	}
	return cmp.Or(text.String(), "  nothing\n")
}

func formatCounter(line *api.LostPayment, offset *api.Offset) string {
	switch offset.Counter {
	case api.CounterBusiness:
		return "business"
	case api.CounterGroup:
		return "group " + offset.Group
	case api.CounterUnlisted:
		return "wallet " + line.Wallet + ", unlisted payees"
	case api.CounterAgent:
		return "wallet " + line.Wallet + ", agent " + line.Agent.String() + " and its successors"
	case api.CounterAgentKey:
		return "wallet " + line.Wallet + ", agent " + line.Agent.String()
	}
	return "wallet " + line.Wallet
}
