package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const defaultBalanceInterval = time.Minute

// WalletBalance is the subject of TypeLowBalance.
type WalletBalance struct {
	Chain     api.Chain   `json:"chain"`
	Address   api.Address `json:"address"`
	Amount    api.Amount  `json:"amount"`
	Threshold api.Amount  `json:"threshold"`
}

// WalletLister yields the wallets of business whose IDs start with prefix.
type WalletLister func(ctx context.Context, business, prefix string) iter.Seq2[api.Wallet, error]

// A shortfall lasts from the first read of a balance below the threshold to the first that is not. It has one message.
type shortfall struct {
	Since       time.Time     `json:"since"`
	Balance     WalletBalance `json:"balance"`
	IsDelivered bool          `json:"delivered,omitzero"`
}

// A balanceWatcher sends the TypeLowBalance messages of one subscription.
type balanceWatcher struct {
	*subscription
	// shortfalls and blocks are keyed by wallet ID. blocks has the block of each wallet's newest read.
	shortfalls map[string]shortfall
	blocks     map[string]uint64
}

// watchBalances returns when ctx ends, or with errEndpointGone.
func (s *subscription) watchBalances(ctx context.Context) error {
	watcher := &balanceWatcher{s, s.store.getShortfalls(s.endpoint.getID()), make(map[string]uint64)}
	for interval := cmp.Or(time.Duration(s.Config.BalanceIntervalSeconds)*time.Second, defaultBalanceInterval); ; {
		if err := watcher.updateShortfalls(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot read some balances, and will retry", "error", err)
		}
		if err := watcher.deliverShortfalls(ctx); errors.Is(err, errEndpointGone) {
			return err
		} else if err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot deliver a webhook, and will retry", "type", TypeLowBalance, "error", err)
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return nil //nolint:nilerr // That is the normal end.
		}
	}
}

// updateShortfalls leaves a wallet's state unchanged if its balance is unknown.
func (w *balanceWatcher) updateShortfalls(ctx context.Context) (err error) {
	var wallets []api.Wallet
	isWatched := make(map[string]bool)
	for wallet, err := range w.ListWallets(ctx, w.endpoint.Business, w.endpoint.LowBalancePrefix) {
		if err != nil {
			return err
		}
		if !wallet.Closed && wallet.Address != api.WithheldAddress {
			wallets, isWatched[wallet.ID] = append(wallets, api.Wallet{ID: wallet.ID, Address: wallet.Address}), true
		}
	}
	maps.DeleteFunc(w.shortfalls, func(walletID string, _ shortfall) bool { return !isWatched[walletID] })
	for i, read := range w.Balances.FetchWalletBalances(ctx, wallets) {
		if read.Amount == nil {
			err = errors.New(read.Error)
		} else if read.Block >= w.blocks[wallets[i].ID] { // A server behind a load balancer can answer from an older block.
			w.recordBalance(&wallets[i], read)
		}
	}
	return err
}

func (w *balanceWatcher) recordBalance(wallet *api.Wallet, read balance.Balance) {
	w.blocks[wallet.ID] = read.Block
	if _, isKnown := w.shortfalls[wallet.ID]; !read.IsBelow(w.endpoint.lowBalance) {
		delete(w.shortfalls, wallet.ID)
	} else if !isKnown {
		w.shortfalls[wallet.ID] = shortfall{
			Since: time.Now().UTC().Truncate(time.Millisecond), Balance: WalletBalance{wallet.Address.Chain, wallet.Address, *read.Amount, w.endpoint.lowBalance},
		}
	}
}

// deliverShortfalls makes one attempt for each undelivered message. It saves them first, so that a repeat after a crash has the same ID.
func (w *balanceWatcher) deliverShortfalls(ctx context.Context) error {
	if w.store.setShortfalls(w.endpoint.getID(), w.shortfalls) {
		if err := w.store.save(); err != nil {
			w.logger.Warn("cannot save the low balances, so a restart would repeat their webhooks with new IDs", "error", err)
		}
	}
	walletIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(w.shortfalls)), func(id string) bool { return w.shortfalls[id].IsDelivered })
	failures := make([]error, len(walletIDs))
	attempts, ctx := errgroup.WithContext(ctx)
	attempts.SetLimit(cap(w.retrying))
	for i, walletID := range walletIDs {
		low := w.shortfalls[walletID]
		data := Data{ClusterID: w.ClusterID, Business: w.endpoint.Business, Wallet: walletID, Balance: &low.Balance}
		attempts.Go(func() error {
			_, failures[i] = w.attemptDelivery(ctx, &Message{TypeLowBalance, low.Since, data, fmt.Sprintln(walletID, low.Since.UnixMilli())})
			if errors.Is(failures[i], errEndpointGone) {
				return failures[i]
			}
			return nil
		})
	}
	err := attempts.Wait()
	for i, walletID := range walletIDs {
		low := w.shortfalls[walletID]
		low.IsDelivered = failures[i] == nil
		w.shortfalls[walletID], err = low, cmp.Or(err, failures[i])
	}
	w.store.setShortfalls(w.endpoint.getID(), w.shortfalls)
	return err
}
