package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// markUnfinishedWallets marks the wallets that have no address at a recovery. The lost log may have
// finished their key generation with other dealings, and returned those addresses.
func (l *Ledger) markUnfinishedWallets() {
	for id := range l.meta.LastKeyBatch {
		batch := l.FindKeySummary(id + 1)
		if batch == nil || !batch.IsGeneration() || batch.Confirmed.Len() >= cluster.Threshold {
			continue
		}
		b := l.store.LoadBusiness(batch.Business)
		if b == nil {
			l.store.Fail(state.ErrMissingKey)
			return
		}
		for _, walletID := range batch.Wallets {
			key := state.WalletKey{BusinessNumber: b.Number, ID: walletID}
			if record, found := l.store.LoadWalletRecord(key); found && !record.IsReady() {
				record.AddressMayHaveChanged = true
				l.store.SaveWalletRecord(key, record)
			}
		}
	}
}
