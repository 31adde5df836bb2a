package cli

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// walletConcurrency bounds the wallets whose calls run at the same time.
const walletConcurrency = 32

// walletBatches groups one item for each wallet into lists that each fit one change.
type walletBatches[T any] struct {
	items           [][]T
	policyItemCount int
}

func (b *walletBatches[T]) add(item T, policy *api.WalletPolicy) {
	b.policyItemCount += policy.CountItems()
	if len(b.items) == 0 || len(b.items[len(b.items)-1]) == api.MaxWalletsPerRequest || b.policyItemCount > api.MaxItemsPerCreation {
		b.items, b.policyItemCount = append(b.items, nil), policy.CountItems()
	}
	b.items[len(b.items)-1] = append(b.items[len(b.items)-1], item)
}

// sendChanges calls send for each batch, up to the first error other than a pending change.
func sendChanges[T any](s *session, batches []T, send func(T) error) error {
	var pending error
	for _, batch := range batches {
		err := send(batch)
		if _, isPending := errors.AsType[*client.PendingChangeError](err); isPending {
			if pending != nil { // An exitError has one line.
				s.printMessage("%v", pending)
			}
			pending = newExitError(err)
		} else if err != nil {
			return err
		}
	}
	return pending
}

// selectWallets returns the wallets with ids, or else those whose IDs start with prefix, by ID. prefix is nil without its flag.
func (s *session) selectWallets(ids []string, prefix *string) (wallets []api.Wallet, _ error) {
	if (len(ids) == 0) == (prefix == nil) {
		return nil, errors.New("name the wallets, or else pass --prefix")
	}
	if prefix != nil && *prefix == "" { // An unset variable of a script must not select every wallet.
		return nil, errors.New("--prefix is empty: pass '*' for all wallets")
	}
	if prefix != nil {
		for wallet, err := range s.client.WithUnconfirmedAddresses().ListWallets(s.business, strings.TrimSuffix(*prefix, "*")).All(s.ctx) {
			if err != nil {
				return nil, err
			}
			wallets = append(wallets, wallet)
		}
		if len(wallets) == 0 {
			return nil, api.NewProblem(api.ProblemNotFound, "no wallet has the prefix %q", *prefix)
		}
		return wallets, nil
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	wallets = make([]api.Wallet, len(ids))
	return wallets, runForEachWallet(len(ids), func(index int) error {
		wallet, err := s.client.WithUnconfirmedAddresses().GetWallet(s.ctx, s.business, ids[index])
		if err == nil {
			wallets[index] = *wallet
		}
		return err
	})
}

// runForEachWallet calls run for each index below count, and returns the first error.
func runForEachWallet(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(walletConcurrency)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
