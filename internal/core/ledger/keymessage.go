package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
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
		Manifest: l.manifest, ClusterID: l.clusterID, Shard: l.shard, Chain: l.chains[current.Chain], Version: l.version,
		LoadDealings: func() []dkg.Dealing { return l.loadDealings(current) },
	}, &message)
	if next == nil {
		return
	}
	switch message.Kind {
	case logformat.KeyDealing:
		l.setShared(l.makeDealingKey(next.ID, message.Operator), codec.AppendBytes(nil, message.Data))
		if next.PublicKeys != nil {
			l.verdicts = append(append(l.verdicts, verdictKeyRoot), next.Root[:]...)
		}
	case logformat.KeyComplaint:
		for _, dealing := range current.Dealings {
			l.delete(l.makeDealingKey(next.ID, dealing.Dealer))
		}
		l.markUnconfirmed(next.ID)
	case logformat.KeyAcceptance, logformat.KeyTimeout: // These change only the batch itself.
	case logformat.KeyConfirmation:
		l.delete(l.makeUnconfirmedKey(message.Operator, next.ID))
		//guard:require I2 TestWalletsNeedThreeValidDealingsAndConfirmations
		if next.Confirmed.Len() == cluster.Threshold {
			l.assignAddresses(next)
		}
	case logformat.KeyRepairRequest, logformat.KeyRepair:
		if key := l.makeBatchKey(prefixRepair, next.ID); next.HasIncompleteRepair() {
			l.set(key, nil)
		} else {
			l.delete(key)
		}
	}
	l.verdicts = append(l.verdicts, verdictKeyBatch, byte(message.Kind))
	l.saveKeyBatch(next)
}

// assignAddresses makes the wallets of a batch ready.
func (s *store) assignAddresses(k *KeyBatch) {
	b := s.loadBusiness(k.Business)
	if b == nil {
		s.fail(errMissingKey)
		return
	}
	for i, id := range k.Wallets {
		key := walletKey{b.number, id}
		record, found := s.loadWalletRecord(key)
		if !found {
			s.fail(errMissingKey)
			return
		}
		// The batch's Merkle tree was built from the same addresses, so this cannot fail.
		record.address, _ = record.chain.DeriveAddress(k.PublicKeys[i])
		s.saveWalletRecord(key, record)
	}
}
