package console

import (
	"context"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

// freezeSummary says who froze a wallet or the business. SentBy is empty for the operators' freeze after a recovery.
type freezeSummary struct {
	SentBy         []api.Key `json:"sent_by"`
	Time           time.Time `json:"time"`
	IsFromPlatform bool      `json:"from_platform"`
}

// fetchFreezes summarizes the result of [review.FetchFreezes].
func (c *caller) fetchFreezes(ctx context.Context, walletID string) (summaries []freezeSummary, _ error) {
	freezes, err := review.FetchFreezes(ctx, c.Client, c.Business, walletID)
	if err != nil || len(freezes) == 0 {
		return nil, err
	}
	manifests, err := c.fetchManifestChain(ctx)
	if err != nil {
		return nil, err
	}
	for _, freeze := range freezes {
		summaries = append(summaries, freezeSummary{freeze.SentBy, freeze.Time, isFromPlatform(freeze, manifests)})
	}
	return summaries, nil
}

func (c *caller) summarizeFreeze(ctx context.Context, change *api.Change) (*freezeSummary, error) {
	manifests, err := c.fetchManifestChain(ctx)
	if err != nil {
		return nil, err
	}
	return &freezeSummary{change.SentBy, change.Time, isFromPlatform(change, manifests)}, nil
}

func (c *caller) listFreezes(request *http.Request) (any, error) {
	wallet, err := getWalletFilter(request)
	if err != nil {
		return nil, err
	}
	return c.fetchFreezes(request.Context(), wallet)
}
