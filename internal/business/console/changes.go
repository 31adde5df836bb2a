package console

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// changePageSize is below pageSize, because one change can hold 1,000 wallets.
const changePageSize = 20

type changeSummary struct {
	ID       api.Hash  `json:"id"`
	Summary  string    `json:"summary"`
	SentBy   []api.Key `json:"sent_by"`
	Required int       `json:"required"`
	Time     time.Time `json:"time"`

	IsFromPlatform bool `json:"from_platform"`
	IsObsolete     bool `json:"obsolete"`
	// WithdrawalStatus is set for an authorized withdrawal.
	WithdrawalStatus api.Status `json:"withdrawal_status,omitzero"`
	// NeedsKeyFile marks a pending change that the caller's passkey cannot sign. For a policy, only its review can tell.
	NeedsKeyFile bool `json:"needs_key_file,omitzero"`
}

func (c *caller) selectChanges(request *http.Request) (*client.List[api.Change], error) {
	if request.FormValue("state") == "pending" {
		return c.Client.ListChanges(c.Business), nil
	}
	wallet, err := getWalletFilter(request)
	return c.Client.ListHistory(c.Business, wallet), err
}

func (c *caller) listChanges(request *http.Request) (any, error) {
	changes, err := c.selectChanges(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	page, err := changes.GetPage(ctx, request.FormValue("cursor"), changePageSize)
	if err != nil {
		return nil, err
	}
	manifests, err := c.fetchManifestChain(ctx)
	if err != nil {
		return nil, err
	}
	statuses := make([]api.Status, len(page.Items))
	if request.FormValue("state") != "pending" {
		statuses = c.fetchWithdrawalStatuses(ctx, page.Items)
	}
	summaries := make([]changeSummary, len(page.Items))
	for i, change := range page.Items {
		needsKeyFile := request.FormValue("state") == "pending" && change.BusinessPolicy == nil && change.WalletPolicy == nil &&
			c.checkPasskeyScope(&draft{change: &change}) != nil
		summaries[i] = changeSummary{
			change.ID, review.Summarize(&change), change.SentBy, change.Required, change.Time,
			isFromPlatform(&change, manifests), change.IsObsolete, statuses[i], needsKeyFile,
		}
	}
	return api.Page[changeSummary]{Items: summaries, NextCursor: page.NextCursor}, nil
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
	change, err := findChange(ctx, changes, request.FormValue("cursor"), c.Business, request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	diff, _, err := review.Diff(request.Context(), c.Client, c.Business, change)
	return map[string]string{"diff": diff}, err
}
