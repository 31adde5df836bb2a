package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// minFundedHolderCount is the number of holders with which no single operator can block a wallet's funds.
const minFundedHolderCount = cluster.Threshold + 1

// CheckPayee returns a refusal unless w may pay payee. payeeWallet is empty unless the payment is an internal transfer.
func (s *Store) CheckPayee(b *Business, w *Wallet, payee api.Address, payeeWallet string) *policy.Refusal {
	if payeeWallet == "" {
		return policy.CheckPayee(b.Policy, w.Policy, w.Address, payee)
	}
	var loaded *Wallet
	if w.Policy.AllowsTransferTo(payeeWallet) { // No other agent can make the ledger read a wallet.
		loaded = s.LoadWallet(b, payeeWallet)
	}
	target := policy.TransferTarget{ID: payeeWallet}
	if loaded != nil {
		target.Address, target.Policy = loaded.Address, loaded.Policy
	}
	if refusal := policy.CheckInternalTransfer(w.Policy, w.Address, payee, target); refusal != nil {
		return refusal
	}
	//guard:reject I1 ledger.TestInternalTransferPaysOnlyAnAllowedWallet only=minFundedHolderCount
	if batch, _ := s.findProvingBatch(&loaded.WalletRecord); batch == nil || batch.GetHolders(s.Manifests).Len() < minFundedHolderCount {
		return policy.FaultUnconfirmed.NewRefusal()
	}
	return nil
}
