package record

import (
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// NewBatchChange sorts the wallets, so that admins who list them in different orders agree.
func NewBatchChange(businessID string, batch *api.WalletBatch) *Change {
	content := codec.AppendUvarints(nil, batch.FreezeCount, uint64(len(batch.Close)))
	for _, id := range slices.Sorted(slices.Values(batch.Close)) {
		content = codec.AppendBytes(content, id)
	}
	content = codec.AppendUvarints(content, uint64(len(batch.Withdrawals)))
	for _, item := range slices.SortedFunc(slices.Values(batch.Withdrawals), func(a, b api.BatchWithdrawal) int { return strings.Compare(a.Wallet, b.Wallet) }) {
		content = policy.AppendCanonicalWithdrawal(codec.AppendBytes(codec.AppendBytes(content, item.Wallet), item.RequestID), &item.Withdrawal)
	}
	return NewChange(api.ChangeWalletBatch, businessID, "", content)
}

func readBatch(d *codec.Decoder) *api.WalletBatch {
	batch := &api.WalletBatch{FreezeCount: d.ReadUvarint()}
	for range d.ReadCount(2) {
		batch.Close = append(batch.Close, d.ReadString())
	}
	for range d.ReadCount(api.ChainBase.AddressSize()) {
		batch.Withdrawals = append(batch.Withdrawals, api.BatchWithdrawal{Wallet: d.ReadString(), RequestID: d.ReadString(), Withdrawal: *policy.ReadWithdrawal(d)})
	}
	return batch
}
