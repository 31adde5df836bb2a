package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// MinFundingConfirmations is the fewest operators that must hold a wallet's key, so that neither three lost disks nor one
// dishonest operator can block its funds.
const MinFundingConfirmations = cluster.Threshold + 1

// A creation waits for confirmations in maxConfirmationPolls steps of confirmationPollInterval.
const (
	confirmationPollInterval = 250 * time.Millisecond
	maxConfirmationPolls     = 20
)

// ErrUnconfirmedWallet matches the error of a creation whose wallets exist, but must not be funded yet. Repeat the call once
// another operator is up.
var ErrUnconfirmedWallet = errors.New("too few operators have confirmed a wallet")

// WithUnconfirmedAddresses returns a client whose creations and reads return addresses without MinFundingConfirmations.
func (c *Client) WithUnconfirmedAddresses() *Client {
	derived := *c
	derived.allowsUnconfirmedAddresses = true
	return &derived
}

func isUnconfirmed(wallet api.Wallet) bool {
	return cluster.OperatorCount-len(wallet.UnconfirmedOperators) < MinFundingConfirmations
}

// confirmReadAddresses is confirmAddresses for a read, which withholds each address without MinFundingConfirmations.
func (c *Client) confirmReadAddresses(business string, wallets ...api.Wallet) error {
	if err := c.confirmAddresses(business, wallets...); err != nil || c.allowsUnconfirmedAddresses {
		return err
	}
	for i := range wallets {
		if isUnconfirmed(wallets[i]) {
			wallets[i].Address = api.WithheldAddress
		}
	}
	return nil
}

// CreateWallets creates up to api.MaxWalletsPerRequest wallets, all or none, and returns them in order with confirmed
// addresses. Repeating the call returns the same wallets. It returns [ErrUnconfirmedWallet] instead if one of them lacks
// MinFundingConfirmations for 5 s.
func (c *Client) CreateWallets(ctx context.Context, business string, wallets []api.NewWallet) ([]api.Wallet, error) {
	created, err := c.sendCreation(ctx, business, wallets)
	if err != nil || c.allowsUnconfirmedAddresses {
		return created, err
	}
	for pollCount := 0; ; pollCount++ {
		index := slices.IndexFunc(created, isUnconfirmed)
		if index < 0 {
			return created, nil
		}
		unconfirmed := fmt.Errorf("%w: %q exists, but operators %v lack its key, so repeat the call for its address once one of them is up",
			ErrUnconfirmedWallet, created[index].ID, created[index].UnconfirmedOperators)
		if pollCount == maxConfirmationPolls || ctxtime.Sleep(ctx, confirmationPollInterval) != nil {
			return nil, unconfirmed
		}
		// A read costs the business no quota, unlike a repeated creation.
		current, err := c.GetWallet(ctx, business, created[index].ID)
		if err == nil && !isUnconfirmed(*current) {
			created, err = c.sendCreation(ctx, business, wallets)
		}
		if err != nil {
			return nil, errors.Join(unconfirmed, err)
		}
	}
}
