package state

import (
	"fmt"
	"iter"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// KeyBatch is the state of the key generation for wallets that were created together.
type KeyBatch = keybatch.State

type cachedKeyBatch struct {
	*KeyBatch
	// id repeats the ID, so that a lookup reads no batch.
	id logformat.KeyBatchID
	cacheEntry
}

func newCachedKeyBatch(k *KeyBatch) (_ *cachedKeyBatch, size int) {
	const sizePerWallet = 256
	return &cachedKeyBatch{KeyBatch: k, id: k.ID}, k.Batch.KeyCount * sizePerWallet
}

func (k *cachedKeyBatch) getCacheKey() logformat.KeyBatchID { return k.id }

func (*cachedKeyBatch) isPinned() bool { return false }

// MakeDKGBatch returns the parameters of k's key generation under context.
func (s *Store) MakeDKGBatch(k *KeyBatch, context [32]byte) dkg.Batch {
	// The recipients enter the tweak of a Base key, so they must be those of the batch's own epoch.
	manifest, err := s.Manifests.GetManifest(k.KeyEpoch)
	if err != nil {
		s.Fail(fmt.Errorf("key batch %d: %w", k.ID, err))
		return dkg.Batch{}
	}
	batch := keybatch.NewBatch(manifest, dkg.SeedGroup, context, dkg.SeedCount)
	if batch.Purpose = k.Batch.Purpose; batch.Purpose != dkg.PurposeSeeds {
		batch.Group, batch.KeyCount = s.Chains[k.Chain].Group(), len(k.Wallets)
	}
	for _, member := range k.Members {
		batch.KeyCount += member.KeyCount
	}
	return batch
}

// LoadKeyBatch returns a batch that must exist, without the Data of its dealings, which is most of
// its size. It returns nil only after an error.
func (s *Store) LoadKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	k := s.loadStoredKeyBatch(id)
	// A switch visits no batch. A key generation that it interrupted is stored again with its next message.
	//guard:require K1 ledger.TestKeyGenerationInFlightAtTheSwitch only=IsFinal
	if k != nil && k.KeyEpoch < s.Manifest.Epoch && k.IsGeneration() && !k.IsFinal() {
		k = k.RestartInEpoch(s.Manifests)
		//guard:effect K5 ledger.TestKeyGenerationInFlightAtTheSwitch
		k.Batch = s.MakeDKGBatch(k, k.Batch.Context)
	}
	return k
}

func (s *Store) loadStoredKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	k, found := s.KeyBatches.Get(id)
	if !found {
		k = s.KeyBatches.fill(id, func() (*cachedKeyBatch, int) { return s.readKeyBatch(id) })
	}
	return k.getKeyBatch()
}

// getKeyBatch returns nil if k is nil.
func (k *cachedKeyBatch) getKeyBatch() *KeyBatch {
	if k == nil {
		return nil
	}
	return k.KeyBatch
}

func (s *Store) readKeyBatch(id logformat.KeyBatchID) (_ *cachedKeyBatch, size int) {
	k := &KeyBatch{ID: id}
	if !s.DecodeRequired(s.MakeBatchKey(PrefixKeyBatch, id), k.Read) {
		return nil, 0
	}
	if s.Chains[k.Chain] == nil && k.Batch.Purpose != dkg.PurposeSeeds {
		s.Fail(fmt.Errorf("key batch %d is on chain %s, which is not configured", id, k.Chain))
		return nil, 0
	}
	k.Batch = s.MakeDKGBatch(k, k.Batch.Context)
	return newCachedKeyBatch(k)
}

// CacheKeyBatch adds or replaces the cached form of k.
func (s *Store) CacheKeyBatch(k *KeyBatch) { s.KeyBatches.Put(newCachedKeyBatch(k)) }

// LoadDealings returns the dealings of k with their Data.
func (s *Store) LoadDealings(k *KeyBatch) []dkg.Dealing {
	dealings := slices.Clone(k.Dealings)
	for i := range dealings {
		s.DecodeRequired(s.MakeDealingKey(k.ID, dealings[i].Dealer), func(d *codec.Decoder) { dealings[i].Data = d.ReadBytes() })
	}
	return dealings
}

// MarkUnconfirmed adds a batch to the index of ListUnconfirmedBatches, for all operators.
func (s *Store) MarkUnconfirmed(id logformat.KeyBatchID) {
	for operator := range cluster.AllOperators.All() {
		s.Set(s.MakeUnconfirmedKey(operator, id), nil)
	}
}

// IterateRetainedBatches yields the batches that share the keys of the generated batch origin, oldest first, each with its
// index of origin's first key. It ends early after an error.
func (s *Store) IterateRetainedBatches(origin *KeyBatch) iter.Seq2[*KeyBatch, int] {
	return func(yield func(*KeyBatch, int) bool) {
		if origin == nil || !origin.IsRemoved && !yield(origin, 0) {
			return
		}
		for _, resharing := range origin.Resharings {
			if batch := s.LoadKeyBatch(resharing.Batch); batch == nil || !yield(batch, resharing.Index) {
				return
			}
		}
	}
}

// LoadSourceKey implements keybatch.Environment.LoadSourceKey.
func (s *Store) LoadSourceKey(key KeyRef) dkg.SourceKey {
	batch := s.LoadKeyBatch(key.Batch)
	if batch == nil {
		return dkg.SourceKey{}
	}
	return dkg.SourceKey{Batch: batch.Batch, Dealings: s.LoadDealings(batch), Index: key.Index}
}

// RemoveShares returns k.MarkRemoved, for the caller to save, and deletes the keys that it no longer needs.
func (s *Store) RemoveShares(k *KeyBatch) *KeyBatch {
	removed := k.MarkRemoved()
	for operator := range cluster.AllOperators.All() {
		if !removed.IsDealt() {
			s.Delete(s.MakeDealingKey(k.ID, operator))
		}
		if !k.Confirmed.Contains(operator) {
			s.Delete(s.MakeUnconfirmedKey(operator, k.ID))
		}
	}
	if k.HasIncompleteRepair() {
		s.Delete(s.MakeBatchKey(PrefixRepair, k.ID))
	}
	return removed
}
