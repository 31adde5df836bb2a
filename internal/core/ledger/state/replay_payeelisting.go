package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A PayeeListing with two fields is a wallet's own payee, a wallet's use of a payee list, or a member of that list.
// One with only Wallet stands for all listings of that wallet's first policy.
type PayeeListing struct {
	Wallet, List string
	Payee        api.Address
}

// MakePayeeListingKey returns the key of the log index at which b gained listing.
func (s *Store) MakePayeeListingKey(b *Business, listing PayeeListing) []byte {
	value := append(codec.AppendBytes(nil, listing.List), listing.Payee.Bytes[:]...)
	value = codec.AppendUvarints(value, uint64(listing.Payee.Chain))
	return s.CopyIndexKey(MakeWalletIndexKey(prefixPayeeListing, WalletKey{BusinessNumber: b.Number, ID: listing.Wallet}, value))
}

// HasListedSince reports whether w has listed payee in one way ever since the log index baseline, a value of record.TagPayeeBaseline.
func (s *Store) HasListedSince(b *Business, w *Wallet, payee api.Address, baseline uint64) bool {
	isOld := func(listing PayeeListing) bool { return s.LoadNumber(s.MakePayeeListingKey(b, listing)) < baseline }
	if !isOld(PayeeListing{Wallet: w.ID}) {
		return false
	}
	for list := range w.Policy.FindListings(b.Policy, payee) {
		if list == "" && isOld(PayeeListing{Wallet: w.ID, Payee: payee}) ||
			list != "" && isOld(PayeeListing{Wallet: w.ID, List: list}) && isOld(PayeeListing{List: list, Payee: payee}) {
			return true
		}
	}
	return false
}

// LoadLostChargeSums leaves out the sums of an earlier day than that of now, and of an earlier freeze.
func (s *Store) LoadLostChargeSums(b *Business, w *Wallet, now int64) (sums record.LostChargeSums) {
	if b.Fields.GetUint(record.TagPayeeBaseline) == 0 {
		return sums
	}
	s.Decode(s.MakeWalletKey(prefixLostCharges, w.WalletKey), sums.Read)
	if len(sums.Provisional) == 0 || policy.GetNextMidnight(sums.ProvisionalTime) <= now {
		sums.Provisional, sums.ProvisionalTime = nil, now
	}
	if firstChargeIndex := b.Fields.GetUint(record.TagFirstLostCharge); sums.FirstChargeIndex != firstChargeIndex {
		sums.AgentlessAmount, sums.AgentlessTime, sums.FirstChargeIndex = 0, now, firstChargeIndex
	}
	return sums
}

// SaveLostChargeSums stores sums for w.
func (s *Store) SaveLostChargeSums(w *Wallet, sums *record.LostChargeSums) {
	s.SetShared(s.MakeWalletKey(prefixLostCharges, w.WalletKey), sums.Append(nil))
}

// sumDelistedCharges returns the provisional charges that count for w's unlisted_payees.
func (s *Store) sumDelistedCharges(b *Business, w *Wallet, now int64) (total record.Cost) {
	sums := s.LoadLostChargeSums(b, w, now)
	for _, sum := range sums.Provisional {
		if !s.HasListedSince(b, w, sum.Payee, sum.Baseline) {
			total = total.Add(sum.Cost)
		}
	}
	return total
}
