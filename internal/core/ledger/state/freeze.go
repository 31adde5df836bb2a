package state

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// MakeFreezeRenewalKey returns the key for a wallet's policy, or for b's if walletID is empty.
func (s *Store) MakeFreezeRenewalKey(b *Business, walletID string) []byte {
	return s.CopyIndexKey(MakeWalletIndexKey(PrefixFreezeRenewal, WalletKey{BusinessNumber: b.Number, ID: walletID}, ""))
}

// MakeRepeatedFreezeKey has one key for each admin, so that a stolen key can neither hide another's freeze nor fill the disk.
func (s *Store) MakeRepeatedFreezeKey(b *Business, walletID string, admin api.Key) []byte {
	return slices.Concat(s.MakeBusinessKey(PrefixRepeatedFreeze, b.Number), []byte(walletID), []byte{0}, admin[:])
}

// LoadFreezeID identifies the latest freeze of a frozen wallet, or of b if walletID is empty.
func (s *Store) LoadFreezeID(b *Business, walletID string) (id api.Hash, isRepeated bool) {
	// A wallet that was created frozen has no record, and neither has a freeze from before rule.FreezeRenewal.
	renewal := record.FreezeRenewal{ID: sha256.Sum256([]byte(b.ID + "/" + walletID))}
	s.Decode(s.MakeFreezeRenewalKey(b, walletID), renewal.Read)
	return renewal.ID, renewal.Version != 0
}

// DescribeBusinessPolicy returns b's policy as a read shows it. The result is immutable.
func (s *Store) DescribeBusinessPolicy(b *Business) *api.BusinessPolicy {
	document := *b.Policy.BusinessPolicy
	if document.BaseVersion = record.ReadEditors(b.Fields).Version; document.Frozen {
		id, _ := s.LoadFreezeID(b, "")
		document.FreezeID = &id
	}
	return &document
}

// DescribeWalletPolicy returns w's policy as a read shows it. The result is immutable.
func (s *Store) DescribeWalletPolicy(b *Business, w *Wallet) api.WalletPolicy {
	document := w.Policy.WalletPolicy
	if document.BaseVersion = record.ReadEditors(w.Fields).Version; document.Frozen {
		id, _ := s.LoadFreezeID(b, w.ID)
		document.FreezeID = &id
	}
	return document
}

// CountFreezes returns api.Wallet.FreezeCount, and the log time of the latest of those freezes.
func (w *Wallet) CountFreezes(b *Business) (count uint64, latestTime int64) {
	return b.Fields.GetUint(record.TagFreezeCount) + w.CounterFields.GetUint(record.TagFreezeCount),
		int64(max(b.Fields.GetUint(record.TagFreezeTime), w.CounterFields.GetUint(record.TagFreezeTime)))
}
