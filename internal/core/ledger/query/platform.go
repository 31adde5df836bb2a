package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// GetDeniedPayees returns this shard's list to platform keys.
func (r *Lister) GetDeniedPayees(includesPayees bool) (*api.DeniedPayees, error) {
	if err := r.store.CheckRead(r.store.AuthorizePlatform(r.caller)); err != nil {
		return nil, err
	}
	description := r.store.DescribeDeniedPayees(&r.meta)
	if includesPayees {
		description.Payees = r.store.DeniedPayees.List.ListAddresses()
	}
	return description, nil
}

// ListUsage lists for platform keys the usage of this shard's businesses, by ID and day. It has the UTC days from that of
// since, and before that of until unless until is zero. A day without payments has an item only if that is partial.
func (r *Lister) ListUsage(since, until time.Time, cursor string, limit int) (page api.Page[api.Usage], err error) {
	if err := r.store.CheckRead(r.store.AuthorizePlatform(r.caller)); err != nil {
		return page, err
	}
	cursorDayText, cursorID, _ := strings.Cut(cmp.Or(cursor, "0"), ":")
	cursorDay, err := strconv.ParseUint(cursorDayText, 10, 32)
	if err != nil {
		return page, newInvalidCursor(cursor)
	}
	firstDay, endDay := convertToDay(since), uint64(math.MaxUint64)
	if !until.IsZero() {
		endDay = convertToDay(until)
	}
	r.budget = PageBudget
	r.store.ScanBusinessCounters(cursorID, func(b *state.Business) bool {
		startDay := firstDay
		if b.ID == cursorID {
			startDay = max(firstDay, cursorDay)
		}
		if r.isPageFull(len(page.Items), limit) {
			page.NextCursor = fmt.Sprintf("%d:%s", startDay, b.ID)
			return false
		}
		r.spend(pointReadCost, 0)
		days, firstCompleteDay := r.listDays(b, startDay, endDay, limit-len(page.Items)+1)
		for _, usage := range days {
			if len(page.Items) == limit {
				page.NextCursor = fmt.Sprintf("%d:%s", usage.Day, b.ID)
				return false
			}
			page.Items = append(page.Items, api.Usage{
				Business: b.ID, Day: policy.FormatDay(int64(usage.Day) * record.DayLength),
				SignedCount: usage.SignedCount, RefusedCount: usage.RefusedCount, IsPartial: usage.Day < firstCompleteDay,
			})
		}
		return true
	})
	return page, r.store.Err
}

func convertToDay(instant time.Time) uint64 {
	return uint64(max(instant.UnixMilli(), 0) / record.DayLength)
}

// listDays returns b's days from startDay and before endDay, in order. Only the first maxCount are certain to have no gap.
// If some days in that range precede firstCompleteDay, the result has the last of those, even without payments.
func (r *Lister) listDays(b *state.Business, startDay, endDay uint64, maxCount int) (days []record.DayUsage, firstCompleteDay uint64) {
	startKey := r.store.MakeSerialKey(state.PrefixUsage, b.Number, startDay)
	r.store.Scan(startKey[:len(startKey)-8], startKey[len(startKey)-8:], false, func(key, value []byte) bool {
		var usage record.DayUsage
		if !r.store.DecodeValue(key, value, usage.Read) || usage.Day >= endDay {
			return false
		}
		days = append(days, usage)
		return len(days) < maxCount
	})
	if !b.Usage.IsEmpty() && b.Usage.Day >= startDay && b.Usage.Day < endDay {
		days = append(days, b.Usage)
	}
	if !r.meta.Version.Has(rule.UsageCounts) {
		firstCompleteDay = uint64(r.now/record.DayLength) + 1
	} else if uint64(b.Number) <= r.meta.Fields.GetUint(record.TagUncountedBusinesses) {
		firstCompleteDay = r.meta.Fields.GetUint(record.TagUsageStart)/record.DayLength + 1
	}
	if partialEnd := min(firstCompleteDay, endDay); partialEnd > startDay {
		index, isFound := slices.BinarySearchFunc(days, partialEnd-1, func(usage record.DayUsage, day uint64) int { return cmp.Compare(usage.Day, day) })
		if !isFound {
			days = slices.Insert(days, index, record.DayUsage{Day: partialEnd - 1})
		}
	}
	return days, firstCompleteDay
}
