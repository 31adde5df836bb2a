package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A changeList is a position in a linked list of changes.
type changeList struct {
	// sequence is that of the next event, or zero at the end.
	sequence uint64
	// kind is that of all members, or empty if they differ.
	kind    api.ChangeKind
	getNext func(record.EventLinks) uint64
}

// ListHistory lists for admins and readers the changes that took effect, newest first: all of the business's,
// those of one wallet if walletID is set, or those of one kind if kind is set.
func (r *Lister) ListHistory(walletID string, kind api.ChangeKind, cursor string, limit int) (page api.Page[api.Change], err error) {
	b, w, err := r.startPage(state.FullReadRoles, walletID)
	if err != nil {
		return page, err
	}
	return r.readHistory(b, w, walletID, kind, cursor, limit)
}

// ListPeopleHistory lists for admins, approvers and readers the people of each business policy, newest first.
func (r *Lister) ListPeopleHistory(cursor string, limit int) (page api.Page[api.PolicyPeople], err error) {
	b, _, err := r.startPage(state.FullReadRoles|state.RoleApprover, "")
	if err != nil {
		return page, err
	}
	changes, err := r.readHistory(b, nil, "", api.ChangeBusinessPolicy, cursor, limit)
	for _, change := range changes.Items {
		if document := change.BusinessPolicy; document != nil {
			page.Items = append(page.Items, api.PolicyPeople{Version: document.Version, People: policy.NewBusiness(document).DescribeDirectory(api.Key{}).People})
		}
	}
	page.NextCursor = changes.NextCursor
	return page, err
}

// readHistory is ListHistory for an authorized caller.
func (r *Lister) readHistory(b *state.Business, w *state.Wallet, walletID string, kind api.ChangeKind, cursor string, limit int) (page api.Page[api.Change], _ error) {
	lists, err := selectHistory(b, w, kind)
	if err != nil {
		return page, err
	}
	if cursor != "" && !seekHistory(lists, cursor, b.LastChange) {
		return page, newInvalidCursor(cursor)
	}
	var cause causeEvent
	for lists[0].sequence != 0 && !r.isPageFull(len(page.Items), limit) {
		list := findNewestList(lists)
		event := r.readEvent(b, list.sequence)
		if event == nil {
			break
		}
		if event.Change == nil || list.kind != "" && event.Change.Kind != list.kind {
			return page, newInvalidCursor(cursor)
		}
		r.restoreContent(b, event)
		change := r.describeChangeEvent(event)
		if change.Cause != (api.Hash{}) {
			if cause.Event == nil || cause.sequence > list.sequence {
				cause = r.findCause(b, event, list.sequence)
			}
			if cause.Event == nil {
				break
			}
			change.SentBy, change.Required = record.ListCallers(cause.Change.Calls), cause.Change.Required
		}
		if list.sequence = list.getNext(event.Links); w != nil {
			change.Wallets = slices.DeleteFunc(change.Wallets, func(created api.NewWallet) bool { return created.ID != walletID })
		}
		if w == nil || change.Wallet == walletID || len(change.Wallets) > 0 {
			page.Items = append(page.Items, *change)
		} else if list.kind == "" {
			return page, newInvalidCursor(cursor)
		}
	}
	if lists[0].sequence != 0 {
		page.NextCursor = formatHistoryCursor(lists)
	}
	return page, r.store.Err
}

// selectHistory returns the linked lists that hold the matches of a filter. The first list ends with the
// oldest match. w is nil and kind is empty if unset.
func selectHistory(b *state.Business, w *state.Wallet, kind api.ChangeKind) ([]changeList, error) {
	selectKind := func(kind api.ChangeKind) changeList {
		return changeList{b.GetLastChange(kind), kind, func(links record.EventLinks) uint64 { return links.InSubset }}
	}
	switch {
	case kind == "" && w == nil:
		return []changeList{{sequence: b.LastChange, getNext: func(links record.EventLinks) uint64 { return links.InBusiness }}}, nil
	case kind == "": // The wallet's own list holds only its creation and its policies.
		policies := changeList{sequence: w.LastChange, getNext: func(links record.EventLinks) uint64 { return links.InWallet }}
		return []changeList{policies, selectKind(api.ChangeWithdrawal), selectKind(api.ChangeCloseWallet)}, nil
	case !slices.Contains(record.ChangeKinds[:], kind):
		return nil, api.NewProblem(api.ProblemInvalidRequest, "kind is %.160q: expected one of %q", kind, record.ChangeKinds)
	case w != nil:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "kind is %q and wallet is %q: expected at most one of them", kind, w.ID)
	default:
		return []changeList{selectKind(kind)}, nil
	}
}

func findNewestList(lists []changeList) *changeList {
	newest := &lists[0]
	for i := range lists {
		if lists[i].sequence > newest.sequence {
			newest = &lists[i]
		}
	}
	return newest
}

// formatHistoryCursor returns the letter h and the sequences of lists, separated by dots.
func formatHistoryCursor(lists []changeList) string {
	positions := make([]string, len(lists))
	for i := range lists {
		positions[i] = strconv.FormatUint(lists[i].sequence, listCursorBase)
	}
	return "h" + strings.Join(positions, ".")
}

// seekHistory sets the sequences of lists from a result of formatHistoryCursor, and reports whether cursor is one.
func seekHistory(lists []changeList, cursor string, maxSequence uint64) bool {
	text, hasPrefix := strings.CutPrefix(cursor, "h")
	positions := strings.Split(text, ".")
	if !hasPrefix || len(positions) != len(lists) {
		return false
	}
	for i, position := range positions {
		sequence, err := strconv.ParseUint(position, listCursorBase, 63)
		if err != nil || sequence > maxSequence {
			return false
		}
		lists[i].sequence = sequence
	}
	return lists[0].sequence != 0
}
