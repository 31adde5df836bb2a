package settlement

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gagliardetto/solana-go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

// Solana has no logs by block range and no old state. The reader follows the history of each token account, whose
// transactions state the balances before and after them.
type solanaActivityReader struct {
	*ActivityReader
	finalizedSlot uint64
	// hasWholeHistory says that the server's blocks start at the genesis.
	hasWholeHistory bool
	downloads       *semaphore.Weighted
	// listedCount and readCount count the period's transactions.
	listedCount, readCount atomic.Int64
}

// tokenChange is what a transaction did to one token account. It is zero if the server states no balance of that.
type tokenChange struct {
	Before    api.Amount `json:"before,omitzero"`
	After     api.Amount `json:"after,omitzero"`
	Reference string     `json:"reference,omitzero"`
}

func (r *ActivityReader) readSolanaActivities(ctx context.Context, owners []api.Address, finalizedSlot uint64) ([]Activity, error) {
	reader := &solanaActivityReader{ActivityReader: r, finalizedSlot: finalizedSlot, downloads: semaphore.NewWeighted(chainrpc.MaxConcurrentCalls)}
	if err := reader.checkFirstBlock(ctx); err != nil {
		return nil, err
	}
	network, activities := solanachain.NewForNetwork(r.Manifest.Solana), make([]Activity, 0, len(owners))
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(chainrpc.MaxConcurrentCalls)
	for batch := range slices.Chunk(owners, chainrpc.BalanceBatchSize) {
		balances, slot, err := r.RPC.FetchUSDCBalances(workerContext, r.Manifest, batch, chainrpc.FinalizedSlot)
		if err == nil && slot < finalizedSlot {
			err = fmt.Errorf("getMultipleAccounts answered for slot %d, expected %d or later", slot, finalizedSlot)
		}
		if err != nil {
			workers.Go(func() error { return err })
			break
		}
		for i, owner := range batch {
			activities = append(activities, Activity{Closing: balances[i]}) // The capacity keeps the elements in place.
			activity, history := &activities[len(activities)-1], &accountHistory{rpc: r.RPC, account: solana.PublicKey(network.DeriveAccount(owner))}
			workers.Go(func() error { return reader.readAccount(workerContext, history, slot, activity) })
		}
	}
	return activities, workers.Wait()
}

// checkFirstBlock returns an error if the server has pruned a part of the period. It would omit those transactions silently.
func (r *solanaActivityReader) checkFirstBlock(ctx context.Context) error {
	slot, err := chainrpc.Call[uint64](ctx, r.RPC, "getFirstAvailableBlock")
	if r.hasWholeHistory = slot <= 1; err != nil || r.hasWholeHistory {
		return err
	}
	unixTime, err := chainrpc.Call[int64](ctx, r.RPC, "getBlockTime", slot)
	if err == nil && unixTime >= r.Since.Unix() {
		return fmt.Errorf("the server's history starts at %s, within or after the period: use one with the whole history", time.Unix(unixTime, 0).UTC().Format(time.RFC3339))
	}
	return err
}

// listSuccesses yields the account's successful transactions, newest first, from minSlot or a later one.
func (h *accountHistory) listSuccesses(ctx context.Context, minSlot uint64) iter.Seq2[historyEntry, error] {
	return func(yield func(historyEntry, error) bool) {
		cursors := make(map[string]bool)
		for before := ""; !cursors[before]; {
			cursors[before] = true
			page, err := h.fetchPage(ctx, before, minSlot)
			if err != nil {
				yield(historyEntry{}, err)
				return
			}
			for _, entry := range page {
				if before = entry.Signature; entry.Err == nil && !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// readAccount completes activity, whose Closing is the balance in balanceSlot. The last transaction before the
// period gives the opening balance, and the first after it the closing balance.
func (r *solanaActivityReader) readAccount(ctx context.Context, history *accountHistory, balanceSlot uint64, activity *Activity) error {
	var later, within []historyEntry
	var opening tokenChange
	for entry, err := range history.listSuccesses(ctx, balanceSlot) {
		switch {
		case err != nil:
			return err
		case entry.BlockTime == 0:
			return fmt.Errorf("the server has no time for transaction %s", entry.Signature)
		case entry.Slot > r.finalizedSlot || !entry.isBefore(r.Until.Unix()):
			later = append(later, entry)
		case !entry.isBefore(r.Since.Unix()):
			within = append(within, entry)
		default:
			if opening, err = r.loadChange(ctx, history, entry); err != nil {
				return err
			}
		}
		if opening.Reference != "" {
			break
		}
	}
	for _, entry := range slices.Backward(later) {
		if change, err := r.loadChange(ctx, history, entry); err != nil {
			return err
		} else if change.Reference != "" {
			activity.Closing = change.Before
			break
		}
	}
	changes, err := r.loadChanges(ctx, history, within)
	oldestBalance := activity.Closing
	for i, change := range changes {
		if common := min(change.Before, change.After); change.Reference != "" {
			oldestBalance = change.Before
			activity.Movements = append(activity.Movements, Movement{change.Before - common, change.After - common, change.Reference, within[i].Signature})
		}
	}
	if activity.Opening = opening.After; opening.Reference == "" && !r.hasWholeHistory { // The earlier transactions may be pruned.
		activity.Opening = oldestBalance
	}
	return err
}

func (r *solanaActivityReader) loadChanges(ctx context.Context, history *accountHistory, entries []historyEntry) ([]tokenChange, error) {
	r.listedCount.Add(int64(len(entries)))
	changes := make([]tokenChange, len(entries))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(chainrpc.MaxConcurrentCalls)
	for i, entry := range entries {
		workers.Go(func() (err error) {
			if changes[i], err = r.loadChange(ctx, history, entry); err == nil {
				r.ReportProgress(r.readCount.Add(1), r.listedCount.Load(), "listed transactions")
			}
			return err
		})
	}
	return changes, workers.Wait()
}

func (r *solanaActivityReader) loadChange(ctx context.Context, history *accountHistory, entry historyEntry) (tokenChange, error) {
	return loadResult(r.Cache, fmt.Sprint("solana ", history.account, " ", entry.Signature), func() (tokenChange, error) {
		if err := r.downloads.Acquire(ctx, 1); err != nil {
			return tokenChange{}, err
		}
		defer r.downloads.Release(1)
		message, meta, err := history.downloadTransaction(ctx, entry.Signature)
		if err != nil || meta.tokens == nil {
			return tokenChange{}, err
		}
		return tokenChange{api.Amount(meta.tokens.before), api.Amount(meta.tokens.after), formatMessageReference(message)}, nil
	})
}
