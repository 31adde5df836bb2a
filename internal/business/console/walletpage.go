package console

import (
	"context"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// walletPageDuration is the target for a page of large policies. It leaves a margin below callTimeout.
	walletPageDuration = 1500 * time.Millisecond
	// maxSmallPolicySize lets pageSize wallets arrive in about a second at 2 Mbit/s.
	maxSmallPolicySize = 4 << 10
)

type walletPageReader func(ctx context.Context, cursor string, limit int) (*api.Page[api.Wallet], error)

// fetchWalletPage returns pageSize wallets, or as many as the link carries in time. It reads one wallet first,
// and sizes each read that follows a large policy by the duration of the previous read.
func fetchWalletPage(ctx context.Context, readPage walletPageReader, cursor string) (*api.Page[api.Wallet], error) {
	page, deadline := &api.Page[api.Wallet]{NextCursor: cursor}, time.Now().Add(walletPageDuration)
	for limit := 1; limit > 0; {
		startedAt := time.Now()
		part, err := readPage(ctx, page.NextCursor, limit)
		if isOutage(err) && len(page.Items) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		page.Items, page.NextCursor = append(page.Items, part.Items...), part.NextCursor
		if part.NextCursor == "" || limit > 1 && (len(part.Items) == 0 || time.Now().After(deadline)) {
			break
		}
		maxLimit := pageSize
		if slices.ContainsFunc(part.Items, hasLargePolicy) {
			maxLimit = int(time.Duration(len(part.Items)) * time.Until(deadline) / max(time.Since(startedAt), time.Millisecond))
		}
		limit = min(maxLimit, pageSize-len(page.Items))
	}
	return page, nil
}

func hasLargePolicy(wallet api.Wallet) bool {
	encoded, err := api.Encode(wallet.Policy)
	return err != nil || len(encoded) > maxSmallPolicySize
}
