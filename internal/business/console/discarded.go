package console

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

const (
	maxCompetitorCount = 10
	// competitorTimeout keeps a long list of pending changes from preventing every review.
	competitorTimeout = callTimeout / 2
	// discardedPageSize is small, because the page shows the history below that list.
	discardedPageSize = 5
)

// A competitor is a pending edit of a policy that the reviewed change also replaces.
type competitor struct {
	Summary string `json:"summary"`
	// Diff is empty unless the reviewed change is an edit too.
	Diff string `json:"diff"`
}

// addCompetitors adds to result the pending changes that d would discard, and a warning.
func (c *caller) addCompetitors(ctx context.Context, d *draft, result *draftReview) error {
	ctx, cancel := context.WithTimeout(ctx, competitorTimeout)
	defer cancel()
	competitorCount := 0
	for pending, err := range c.Client.ListChanges(c.Business).All(ctx) {
		if isOutage(err) {
			result.Warnings = append(result.Warnings, "Not all waiting changes could be read. This change discards any other edit of its policy.")
			break
		} else if err != nil {
			return err
		}
		if !review.DiscardsEdit(d.change, &pending) {
			continue
		}
		if competitorCount++; competitorCount > maxCompetitorCount {
			continue
		}
		other := competitor{Summary: review.Summarize(&pending)}
		if pending.Kind == d.change.Kind {
			if other.Diff, err = c.diffDraft(ctx, &draft{change: &pending, base: d.base}); err != nil {
				return err
			}
		}
		result.Competitors = append(result.Competitors, other)
	}
	if competitorCount == 1 {
		result.Warnings = append(result.Warnings, "If this change takes effect, another change that waits for admins is discarded, and must be made again.")
	} else if competitorCount > 1 {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("If this change takes effect, %d other changes that wait for admins are discarded, and must be made again.", competitorCount))
	}
	return nil
}

// listDiscardedChanges sorts the cluster's list, which is ordered by ID, newest first. Its cursor is an offset.
func (c *caller) listDiscardedChanges(request *http.Request) (any, error) {
	offset, err := strconv.ParseUint(cmp.Or(request.FormValue("cursor"), "0"), 10, 31)
	if err != nil {
		return nil, newInvalidRequest(fmt.Errorf("cursor: %w", err))
	}
	changes := []api.DiscardedChange{}
	for change, err := range c.Client.ListDiscardedChanges(c.Business).All(request.Context()) {
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	slices.SortFunc(changes, func(a, b api.DiscardedChange) int {
		return cmp.Or(b.Time.Compare(a.Time), bytes.Compare(a.ID[:], b.ID[:]))
	})
	page := api.Page[api.DiscardedChange]{Items: changes[min(int(offset), len(changes)):]}
	if len(page.Items) > discardedPageSize {
		page.Items, page.NextCursor = page.Items[:discardedPageSize], fmt.Sprint(offset+discardedPageSize)
	}
	return page, nil
}

// discardDetails explains a discarded edit.
type discardDetails struct {
	// Diff and Edits are empty unless the cluster has kept the edit's policy.
	Diff  string   `json:"diff"`
	Edits []string `json:"edits"`
	// Freeze is set if a freeze took the edit's version.
	Freeze *freezeSummary `json:"freeze,omitzero"`
}

func (c *caller) getDiscardDetails(request *http.Request) (any, error) {
	ctx := request.Context()
	discarded, err := c.Client.GetDiscardedChange(ctx, c.Business, request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	edit := &api.Change{ID: discarded.ID, Kind: discarded.Kind, Wallet: discarded.Wallet, BusinessPolicy: discarded.BusinessPolicy, WalletPolicy: discarded.WalletPolicy}
	version := discarded.Version
	if isEdit(edit) {
		version, err = getVersion(edit), review.Verify(c.Business, edit)
	}
	var details discardDetails
	if err != nil || version == 0 {
		return details, err
	}
	var base, successor review.PolicyVersion
	for base, err = range review.ListPolicyVersions(ctx, c.Client, c.Business, discarded.Wallet) {
		if err != nil || base.Number < version {
			break
		}
		successor = base
	}
	if err != nil || base.Number != version-1 {
		return details, err
	}
	if isEdit(edit) {
		details.Diff, err = c.diffDraft(ctx, &draft{change: edit, base: currentPolicy{Business: base.BusinessPolicy, Wallet: base.WalletPolicy}})
		if err == nil {
			details.Edits, err = listEdits(base.Change, edit)
		}
	}
	if err != nil || discarded.Reason != api.DiscardSuperseded || !successor.IsFrozen || successor.Cause != (api.Hash{}) {
		return details, err
	}
	if edits, err := listEdits(base.Change, successor.Change); err != nil || len(edits) > 0 && !slices.Equal(edits, []string{"freeze"}) {
		return details, err
	}
	details.Freeze, err = c.summarizeFreeze(ctx, successor.Change)
	return details, err
}
