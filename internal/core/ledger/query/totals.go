package query

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

var dimensions = map[api.Dimension]paymentindex.Dimension{
	"": paymentindex.ByBusiness, api.ByGroup: paymentindex.ByGroup, api.ByWallet: paymentindex.ByWallet,
	api.ByPayee: paymentindex.ByPayee, api.ByAgent: paymentindex.ByAgent,
}

// ListTotals lists for admins and readers the totals that filter selects, by the bytes of their keys and then by day.
func (r *Lister) ListTotals(filter api.TotalsFilter, cursor string, limit int) (page api.Page[api.Totals], err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return page, err
	}
	if err := r.store.CheckRead(r.store.CheckNoPendingRefusals(b)); err != nil {
		return page, err
	}
	selected, err := selectTerms(b, filter)
	if err != nil {
		return page, api.NewProblem(api.ProblemInvalidRequest, "%v", err)
	}
	var cursorDay uint64
	if cursor != "" {
		if selected.Lower, cursorDay, err = parseTotalsCursor(cursor, selected); err != nil {
			return page, err
		}
	}
	firstDay, endDay := convertToDay(filter.Since), uint64(math.MaxUint64)
	if !filter.Until.IsZero() {
		endDay = convertToDay(filter.Until)
	}
	selected.MaxCount = limit + 1
	tables, err := r.readTables(b, selected, firstDay, endDay)
	if err != nil {
		return page, err
	}
	// A table may have further terms after its last, so only the terms before that one are complete.
	end := selected.Upper
	for _, table := range tables {
		if len(table) == selected.MaxCount {
			end = min(end, table[len(table)-1].Term)
		}
	}
	var days []paymentindex.DayTotals
	for term, entries := range paymentindex.MergeEntries(tables) {
		if term >= end {
			page.NextCursor = formatTotalsCursor(term, 0)
			break
		}
		days = days[:0]
		for _, entry := range entries {
			days = entry.AddDays(days, max(firstDay, cursorDay), endDay)
		}
		for cursorDay = 0; !filter.IsDaily && len(days) > 1; days = days[:len(days)-1] {
			days[0].Add(&days[len(days)-1])
		}
		for i := range days {
			if len(page.Items) == limit {
				page.NextCursor = formatTotalsCursor(term, days[i].Day*uint64(min(i, 1)))
				return page, nil
			}
			totals := days[i].Describe()
			if totals.Key = term.FormatValue(); filter.IsDaily {
				totals.Day = policy.FormatDay(int64(days[i].Day) * record.DayLength)
			}
			page.Items = append(page.Items, totals)
		}
	}
	return page, nil
}

// selectTerms leaves MaxCount to the caller.
func selectTerms(b *state.Business, filter api.TotalsFilter) (selected paymentindex.Range, err error) {
	dimension, isKnown := dimensions[filter.By]
	value := []byte(filter.Key)
	switch {
	case !isKnown:
		return selected, fmt.Errorf("by is %.40q, expected %s, %s, %s or %s", filter.By, api.ByWallet, api.ByPayee, api.ByAgent, api.ByGroup)
	case filter.Key == "":
		return paymentindex.Range{Lower: paymentindex.MakeTerm(b.Number, dimension, nil), Upper: paymentindex.MakeTerm(b.Number, dimension+1, nil)}, nil
	case filter.By == "":
		return selected, fmt.Errorf("key is %.160q, but by is not set", filter.Key)
	case filter.By == api.ByPayee:
		var payee api.Address
		payee, err = api.ParseAddress(filter.Key)
		value = paymentindex.EncodePayee(payee)
	case filter.By == api.ByAgent:
		var agent api.Key
		err = agent.UnmarshalText(value)
		value = agent[:]
	default:
		err = api.CheckID("key", filter.Key)
	}
	return paymentindex.MakeRange(paymentindex.MakeTerm(b.Number, dimension, value)), err
}

// The cursor of totals is the next term's value, and its next day if the page has ended within the term.
func formatTotalsCursor(term paymentindex.Term, day uint64) string {
	return fmt.Sprintf("%x:%d", term.GetValue(), day)
}

func parseTotalsCursor(cursor string, selected paymentindex.Range) (term paymentindex.Term, day uint64, err error) {
	valueText, dayText, _ := strings.Cut(cursor, ":")
	value, valueErr := hex.DecodeString(valueText)
	day, err = strconv.ParseUint(dayText, 10, 32)
	term = paymentindex.MakeTerm(selected.Lower.GetBusiness(), selected.Lower.GetDimension(), value)
	if valueErr != nil || err != nil || term < selected.Lower || term >= selected.Upper {
		return "", 0, newInvalidCursor(cursor)
	}
	return term, day, nil
}

// readTables returns the selected entries of tables that hold each of b's payments of the given days exactly once.
func (r *Lister) readTables(b *state.Business, selected paymentindex.Range, firstDay, endDay uint64) ([]paymentindex.Entries, error) {
	isNeverLate, skippedCount, last := func() bool { return false }, uint64(0), b.EventCount
	if firstDay > 0 {
		skippedCount, _ = r.searchEventTime(b, int64(firstDay)*record.DayLength-1, 0, isNeverLate)
	}
	if endDay != math.MaxUint64 {
		last, _ = r.searchEventTime(b, findLastRecordTime(&r.store, b, int64(endDay)*record.DayLength), 0, isNeverLate)
		last = max(last, r.store.FindLastUnverifiedEvent(b, r.meta.Version))
	}
	if r.store.Err != nil || skippedCount >= last {
		return nil, r.store.Err
	}
	if r.searcher == nil {
		table, err := paymentindex.SummarizeEvents(r.snapshot, b.Number, selected.Lower.GetDimension(), skippedCount+1, last)
		return []paymentindex.Entries{table.Select(selected)}, err
	}
	tables, err := r.searcher.SelectEntries(selected, skippedCount+1, last, r.isLate)
	if errors.Is(err, paymentindex.ErrNotIndexed) {
		err = api.NewProblem(api.ProblemUnavailable, "the payments of business %q on these days are still being indexed: retry, or select fewer days", b.ID)
	}
	return tables, err
}
