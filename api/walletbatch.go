package api

import (
	"cmp"
	"errors"
	"fmt"
)

// WalletBatch closes up to MaxWalletsPerRequest wallets, or authorizes one withdrawal from each, as one change. It is the body of
// POST .../wallet-batches.
type WalletBatch struct {
	Close       []string          `json:"close,omitempty"`
	Withdrawals []BatchWithdrawal `json:"withdrawals,omitempty"`
	// FreezeCount is the sum of [Wallet.FreezeCount] over the wallets of Withdrawals, so an admin's later freeze stops the batch.
	FreezeCount uint64 `json:"freeze_count,omitzero"`
}

// BatchWithdrawal is one withdrawal of a [WalletBatch]. The batch skips it if its request ID has a payment.
type BatchWithdrawal struct {
	Wallet     string     `json:"wallet"`
	RequestID  string     `json:"request_id"`
	Withdrawal Withdrawal `json:"withdrawal"`
}

// Validate checks the request ID. The batch checks the wallet's.
func (w *BatchWithdrawal) Validate() error {
	return cmp.Or(CheckID("request_id", w.RequestID), w.Withdrawal.Validate())
}

// ListWallets returns the IDs of the wallets that b names.
func (b *WalletBatch) ListWallets() []string {
	ids := append([]string(nil), b.Close...)
	for i := range b.Withdrawals {
		ids = append(ids, b.Withdrawals[i].Wallet)
	}
	return ids
}

// Validate checks that b has one of its lists, and that the wallets' IDs are valid and distinct.
func (b *WalletBatch) Validate() error {
	if len(b.Close) > 0 && (len(b.Withdrawals) > 0 || b.FreezeCount != 0) {
		return errors.New("close excludes withdrawals and freeze_count: close the wallets first, because that ends their authorizations")
	}
	if err := checkWalletIDs(b.ListWallets()); err != nil {
		return fmt.Errorf("close or withdrawals: %w", err)
	}
	return nil
}
