package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// applyKeyMessage passes a message of key generation to package keybatch, and stores the batch if the
// message was valid.
func (l *Ledger) applyKeyMessage(message logformat.KeyMessage) {
	current := l.FindKeySummary(message.Batch)
	if current == nil {
		return
	}
	next := current.Apply(&keybatch.Environment{
		Manifest: l.store.Manifest, ClusterID: l.store.ClusterID, Shard: l.store.Shard, Chain: l.store.Chains[current.Chain], Version: l.meta.Version,
		LoadDealings: func() []dkg.Dealing { return l.store.LoadDealings(current) },
	}, &message)
	if next == nil {
		return
	}
	switch message.Kind {
	case logformat.KeyDealing:
		l.store.SetShared(l.store.MakeDealingKey(next.ID, message.Operator), codec.AppendBytes(nil, message.Data))
		if next.PublicKeys != nil {
			l.verdicts = append(append(l.verdicts, verdictKeyRoot), next.Root[:]...)
		}
	case logformat.KeyComplaint:
		for _, dealing := range current.Dealings {
			l.store.Delete(l.store.MakeDealingKey(next.ID, dealing.Dealer))
		}
		l.store.MarkUnconfirmed(next.ID)
	case logformat.KeyAcceptance, logformat.KeyTimeout: // These change only the batch itself.
	case logformat.KeyConfirmation:
		l.store.Delete(l.store.MakeUnconfirmedKey(message.Operator, next.ID))
		//guard:require I2 TestWalletsNeedThreeValidDealingsAndConfirmations
		if next.Confirmed.Len() == cluster.Threshold {
			assignAddresses(&l.store, next)
		}
	case logformat.KeyRepairRequest, logformat.KeyRepair:
		if key := l.store.MakeBatchKey(state.PrefixRepair, next.ID); next.HasIncompleteRepair() {
			l.store.Set(key, nil)
		} else {
			l.store.Delete(key)
		}
	}
	l.verdicts = append(l.verdicts, verdictKeyBatch, byte(message.Kind))
	l.saveKeyBatch(next)
}

// assignAddresses makes the wallets of a batch ready.
func assignAddresses(s *state.Store, k *KeyBatch) {
	b := s.LoadBusiness(k.Business)
	if b == nil {
		s.Fail(state.ErrMissingKey)
		return
	}
	for i, id := range k.Wallets {
		key := state.WalletKey{BusinessNumber: b.Number, ID: id}
		record, found := s.LoadWalletRecord(key)
		if !found {
			s.Fail(state.ErrMissingKey)
			return
		}
		// The batch's Merkle tree was built from the same addresses, so this cannot fail.
		record.Address, _ = record.Chain.DeriveAddress(k.PublicKeys[i])
		s.SaveWalletRecord(key, record)
	}
}
