package console

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestWalletPageShrinksOnASlowLink(t *testing.T) {
	largePolicy := api.WalletPolicy{Payees: slices.Repeat([]api.Address{{Chain: api.ChainSolana}}, 1000)}
	for name, test := range map[string]struct {
		firstLargeIndex     int
		largeWalletDuration time.Duration
		expectedCount       int
	}{
		"small policies":         {pageSize, time.Second, pageSize},
		"fast link":              {0, time.Millisecond, pageSize},
		"slow link":              {0, 200 * time.Millisecond, 6},
		"large after small ones": {1, 200 * time.Millisecond, 1},
		"outage":                 {0, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			page, err := fetchWalletPage(ctx, func(ctx context.Context, cursor string, limit int) (*api.Page[api.Wallet], error) {
				startIndex, _ := strconv.Atoi(cursor)
				part, duration := &api.Page[api.Wallet]{Items: make([]api.Wallet, limit), NextCursor: strconv.Itoa(startIndex + limit)}, 100*time.Millisecond
				for i := max(test.firstLargeIndex-startIndex, 0); i < limit; i++ {
					part.Items[i].Policy, duration = largePolicy, duration+test.largeWalletDuration
				}
				select {
				case <-time.After(duration):
					return part, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}, "")
			if (err != nil) != (test.expectedCount == 0) {
				t.Errorf("%s: error is %v, expected %d wallets", name, err, test.expectedCount)
			} else if err == nil && (len(page.Items) != test.expectedCount || page.NextCursor != strconv.Itoa(test.expectedCount)) {
				t.Errorf("%s: the page has %d wallets and cursor %q, expected %d", name, len(page.Items), page.NextCursor, test.expectedCount)
			}
		})
	}
}
