package query

import (
	"strconv"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// ListEvents lists the events with a sequence above after, oldest first. Admins and readers get all of them, and
// approvers those of payments. NextCursor is always set: it is the after of the next call, in decimal.
func (r *Lister) ListEvents(after uint64, limit int) (api.Page[api.Event], error) {
	return r.ListEventsFrom(api.EventCursor{After: after}, limit)
}

// ListEventsFrom is ListEvents from any cursor.
func (r *Lister) ListEventsFrom(cursor api.EventCursor, limit int) (api.Page[api.Event], error) {
	return r.listEvents(cursor, limit, func(*record.Event) bool { return true })
}

// ListAlerts is ListEventsFrom for the events of api.AlertsFilter.
func (r *Lister) ListAlerts(cursor api.EventCursor, limit int) (api.Page[api.Event], error) {
	return r.listEvents(cursor, limit, (*record.Event).IsAlert)
}

func (r *Lister) listEvents(cursor api.EventCursor, limit int, isSelected func(*record.Event) bool) (page api.Page[api.Event], err error) {
	b, _, err := r.startPage(state.FullReadRoles|state.RoleApprover, "")
	if err != nil {
		return page, err
	}
	after, hasFullRead := cursor.After, b.HasRole(r.caller, state.FullReadRoles)
	count, problem := r.countEventsThrough(b, after)
	if err := r.store.CheckRead(problem); err != nil {
		return page, err
	}
	if after == 0 && !cursor.Since.IsZero() {
		count = r.countEventsAddedBefore(b, cursor.Since.UnixMilli())
		after = r.meta.SequenceOffset + count
	}
	if count < b.EventCount {
		r.scanEvents(b, count+1, false, func(position uint64, event *record.Event) bool {
			sequence := r.meta.SequenceOffset + position
			item := api.Event{Sequence: sequence, Time: record.ConvertTime(event.Time)}
			switch {
			case !isSelected(event) || r.isSuperseded(b, position, event):
			case event.Payment != nil:
				if item.Payment = r.describePayment(b, event.Payment); item.Payment != nil && event.IsRefusal() && b.IsBeforeRecovery(position) {
					state.MarkBeforeRecovery(item.Payment)
				}
				if hasFullRead {
					item.CapWarnings = event.Payment.ListCapWarnings()
				}
			case !hasFullRead:
			case event.Pending != nil:
				item.PendingChange = event.Pending
			default:
				r.restoreContent(b, event)
				item.Change, item.RecoveryID = r.describeChangeEvent(event), event.GetRecoveryID()
				r.spend(0, len(event.Change.Content))
			}
			if after = sequence; item.Payment != nil || item.Change != nil || item.PendingChange != nil {
				page.Items = append(page.Items, item)
			}
			return !r.isPageFull(len(page.Items), limit)
		})
	}
	page.NextCursor, page.LastSequence = strconv.FormatUint(after, 10), r.meta.SequenceOffset+b.EventCount
	page.SequenceOffset, page.IsPaymentsOnly = r.meta.SequenceOffset, !hasFullRead
	return page, r.store.Err
}
