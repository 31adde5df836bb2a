package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// maxCheckedBatches bounds the work of one call of ListEndangeredBatches to a few milliseconds.
const maxCheckedBatches = 128

// LookUpAddress returns the leaf of a wallet's address, if signer may sign it in a proof that is not in the log.
func (l *Ledger) LookUpAddress(key *peerproto.VerdictKey, signer cluster.Operator) (leaf api.Hash, found bool) {
	l.TrimCaches()
	b := l.store.LoadBusiness(key.Business)
	if b == nil {
		return leaf, false
	}
	record, _ := l.store.LoadWalletRecord(state.WalletKey{BusinessNumber: b.Number, ID: key.Wallet})
	signers := cluster.SelectAddressSigners(l.store.DescribeWalletRecord(key.Wallet, &record).UnconfirmedOperators)
	//guard:require K6 TestOnlyHoldersSignAnAddress
	found = record.IsReady() && signers.Contains(signer)
	return api.HashWalletLeaf(b.ID, key.Wallet, record.Address), found && l.store.Err == nil
}

// ListEndangeredBatches returns generated batches above after whose wallets have no batch that three of continuing hold. A
// successor without the other operators may be unable to reshare them. The caller repeats it with next, until that is zero.
func (l *Ledger) ListEndangeredBatches(continuing cluster.OperatorSet, after logformat.KeyBatchID) (origins []*KeyBatch, next logformat.KeyBatchID, _ error) {
	hasThreeHolders := func(batch *KeyBatch) bool {
		holders := (batch.Confirmed | batch.Accepted) & l.store.Manifests.GetContinuingOperators(batch.KeyEpoch)
		return (holders & continuing).Len() >= cluster.Threshold
	}
	for next = after; next < after+maxCheckedBatches; next++ {
		origin := l.FindKeySummary(next + 1)
		if origin == nil {
			return origins, 0, l.store.Err
		}
		if origin.IsGeneration() && origin.IsFinal() && !slices.ContainsFunc(l.ListRetainedBatches(origin), hasThreeHolders) {
			origins = append(origins, origin)
		}
	}
	return origins, next, l.store.Err
}
