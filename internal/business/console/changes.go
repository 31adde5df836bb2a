package console

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// changePageSize is below pageSize, because one change can hold 1,000 wallets.
const changePageSize = 20

// kindRepeatedFreeze marks an api.RepeatedFreeze in a history. It has no ID and no diff.
const kindRepeatedFreeze api.ChangeKind = "repeated_freeze"

type changeSummary struct {
	ID       api.Hash       `json:"id"`
	Kind     api.ChangeKind `json:"kind"`
	Wallet   string         `json:"wallet,omitzero"`
	Summary  string         `json:"summary"`
	SentBy   []api.Key      `json:"sent_by"`
	Required int            `json:"required"`
	Time     time.Time      `json:"time"`

	RemovedProposer api.Key   `json:"removed_proposer,omitzero"`
	NotBefore       time.Time `json:"not_before,omitzero"`
	Cause           api.Hash  `json:"cause,omitzero"`

	IsFromPlatform bool `json:"from_platform"`
	IsObsolete     bool `json:"obsolete"`
	// WithdrawalStatus is set for an authorized withdrawal.
	WithdrawalStatus api.Status `json:"withdrawal_status,omitzero"`
	// NeedsKeyFile marks a pending change that the caller's passkey cannot sign. For a policy, only its review can tell.
	NeedsKeyFile bool `json:"needs_key_file,omitzero"`
}

func summarizeChange(change *api.Change) changeSummary {
	return changeSummary{
		ID: change.ID, Kind: change.Kind, Wallet: change.Wallet, Summary: review.Summarize(change), SentBy: change.SentBy, Required: change.Required,
		Time: change.Time, RemovedProposer: change.RemovedProposer, NotBefore: change.NotBefore, Cause: change.Cause, IsObsolete: change.IsObsolete,
	}
}

func isEdit(change *api.Change) bool {
	return change.BusinessPolicy != nil || change.WalletPolicy != nil
}

// summarizePendingChanges adds to the summary of each edit what it changes, because all edits of one policy have one version.
func (c *caller) summarizePendingChanges(ctx context.Context, changes []api.Change) []changeSummary {
	summaries, baseReaders := make([]changeSummary, len(changes)), make(map[string]func() (currentPolicy, error))
	var calls sync.WaitGroup
	for i := range changes {
		change, summary := &changes[i], &summaries[i]
		if *summary = summarizeChange(change); !isEdit(change) {
			summary.NeedsKeyFile = c.checkPasskeyScope(&draft{change: change}) != nil
			continue
		}
		if baseReaders[change.Wallet] == nil {
			baseReaders[change.Wallet] = sync.OnceValues(func() (currentPolicy, error) { return c.fetchPolicy(ctx, change.Wallet) })
		}
		readBase := baseReaders[change.Wallet]
		calls.Go(func() {
			// After an error the summary stays short, and the change's review reports the cause.
			if base, err := readBase(); err == nil && base.version+1 == getVersion(change) {
				if edits, err := listEdits(&api.Change{BusinessPolicy: base.Business, WalletPolicy: base.Wallet}, change); err == nil && len(edits) > 0 {
					summary.Summary += ": " + strings.Join(edits, ", ")
				}
			}
		})
	}
	calls.Wait()
	return summaries
}

// listWaitingChanges returns in one page the delayed changes or, without the parameter delayed, the pending edits of one policy.
func (c *caller) listWaitingChanges(request *http.Request) (any, error) {
	wallet, err := getWalletFilter(request)
	if err != nil {
		return nil, err
	}
	selectsDelayed := request.FormValue("delayed") != ""
	var changes []api.Change
	for change, err := range c.Client.ListChanges(c.Business).All(request.Context()) {
		if err != nil {
			return nil, err
		} else if selectsDelayed && !change.NotBefore.IsZero() && !change.IsObsolete || !selectsDelayed && isEdit(&change) && change.Wallet == wallet {
			changes = append(changes, change)
		}
	}
	return api.Page[changeSummary]{Items: c.summarizePendingChanges(request.Context(), changes)}, nil
}

func (c *caller) selectChanges(request *http.Request) (*client.List[api.Change], error) {
	if request.FormValue("state") == "pending" {
		return c.Client.ListChanges(c.Business), nil
	}
	wallet, err := getWalletFilter(request)
	return c.Client.ListHistory(c.Business, wallet), err
}

// parseCursor returns the cluster's cursor. In a history it follows the Unix time in milliseconds of the previous page's last change.
func parseCursor(text string) (cursor string, endTime int64) {
	timeText, cursor, hasTime := strings.Cut(text, "~")
	if endTime, err := strconv.ParseInt(timeText, 10, 64); err == nil && hasTime {
		return cursor, endTime
	}
	return text, math.MaxInt64
}

func (c *caller) listChanges(request *http.Request) (any, error) {
	changes, err := c.selectChanges(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	cursor, endTime := parseCursor(request.FormValue("cursor"))
	page, err := changes.GetPage(ctx, cursor, changePageSize)
	if err != nil {
		return nil, err
	} else if request.FormValue("state") == "pending" {
		return api.Page[changeSummary]{Items: c.summarizePendingChanges(ctx, page.Items), NextCursor: page.NextCursor}, nil
	}
	manifests, err := c.fetchManifestChain(ctx)
	if err != nil {
		return nil, err
	}
	var onlyWalletID *string
	if wallet := request.FormValue("wallet"); wallet != "" {
		onlyWalletID = &wallet
	}
	freezes, err := review.FetchRepeatedFreezes(ctx, c.Client, c.Business, onlyWalletID)
	if err != nil {
		return nil, err
	}
	history := convertPage(page, summarizeChange)
	for i, status := range c.fetchWithdrawalStatuses(ctx, page.Items) {
		history.Items[i].WithdrawalStatus, history.Items[i].IsFromPlatform = status, isFromPlatform(&page.Items[i], manifests)
	}
	return mergeRepeatedFreezes(history, freezes, endTime), nil
}

// mergeRepeatedFreezes adds the freezes from the page's last change until endTime, so that each is on exactly one page.
func mergeRepeatedFreezes(page api.Page[changeSummary], freezes []api.RepeatedFreeze, endTime int64) api.Page[changeSummary] {
	var startTime int64
	if page.NextCursor != "" {
		if startTime = endTime; len(page.Items) > 0 {
			startTime = page.Items[len(page.Items)-1].Time.UnixMilli()
		}
		page.NextCursor = fmt.Sprint(startTime, "~", page.NextCursor)
	}
	var merged []changeSummary
	for _, freeze := range freezes {
		summary := "Business frozen again"
		if freeze.Wallet != "" {
			summary = "Wallet " + freeze.Wallet + " frozen again"
		}
		if millis := freeze.Time.UnixMilli(); millis >= startTime && millis < endTime {
			merged = append(merged, changeSummary{Kind: kindRepeatedFreeze, Wallet: freeze.Wallet, Summary: summary, SentBy: []api.Key{freeze.Admin}, Required: 1, Time: freeze.Time})
		}
	}
	page.Items = append(merged, page.Items...)
	slices.SortStableFunc(page.Items, func(a, b changeSummary) int { return b.Time.Compare(a.Time) })
	return page
}

func (c *caller) fetchManifestChain(ctx context.Context) (*cluster.ManifestChain, error) {
	description, err := c.Client.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.VerifyDescription(description)
}

// isFromPlatform reports whether change is a business's creation, suspension or resumption, or a freeze by a platform key that is no admin.
func isFromPlatform(change *api.Change, manifests *cluster.ManifestChain) bool {
	policy := change.BusinessPolicy
	return change.Kind == api.ChangeSuspension || policy != nil && (policy.Version == 1 || slices.ContainsFunc(change.SentBy, func(key api.Key) bool {
		return policy.Frozen && manifests.ContainsPlatformKey(key) && !slices.Contains(policy.Admins, key)
	}))
}

// getDiff takes the parameters of the listChanges call that returned the change.
func (c *caller) getDiff(request *http.Request) (any, error) {
	changes, err := c.selectChanges(request)
	if err != nil {
		return nil, err
	}
	findChange := review.Find
	if request.FormValue("wallet") != "" && request.FormValue("state") != "pending" {
		findChange = review.FindInWalletHistory
	}
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	cursor, _ := parseCursor(request.FormValue("cursor"))
	change, err := findChange(ctx, changes, cursor, c.Business, request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	diff, _, err := review.Diff(request.Context(), c.Client, c.Business, change)
	return map[string]string{"diff": formatBatchPayees(change) + diff}, err
}
