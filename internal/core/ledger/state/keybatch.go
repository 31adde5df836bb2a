package state

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// KeyBatch is the state of the key generation for wallets that were created together.
type KeyBatch = keybatch.State

type cachedKeyBatch struct{ *KeyBatch }

func (k cachedKeyBatch) getCacheKey() logformat.KeyBatchID { return k.ID }

func (cachedKeyBatch) isPinned() bool { return false }

// MakeDKGBatch returns the parameters of k's key generation under context.
func (e *Environment) MakeDKGBatch(k *KeyBatch, context [32]byte) dkg.Batch {
	return dkg.NewBatch(e.Manifest, e.Chains[k.Chain].Group(), context, len(k.Wallets))
}

// LoadKeyBatch returns a batch that must exist, without the Data of its dealings, which is most of
// its size. It returns nil only after an error.
func (s *Store) LoadKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	if k, found := s.KeyBatches.Get(id); found {
		return k.KeyBatch
	}
	k := &KeyBatch{ID: id}
	if !s.DecodeRequired(s.MakeBatchKey(PrefixKeyBatch, id), k.Read) {
		return nil
	}
	if s.Chains[k.Chain] == nil {
		s.Fail(fmt.Errorf("key batch %d is on chain %s, which is not configured", id, k.Chain))
		return nil
	}
	k.Batch = s.MakeDKGBatch(k, k.Batch.Context)
	s.CacheKeyBatch(k)
	return k
}

// CacheKeyBatch adds or replaces the cached form of k.
func (s *Store) CacheKeyBatch(k *KeyBatch) {
	const sizePerWallet = 256
	s.KeyBatches.Put(cachedKeyBatch{k}, len(k.Wallets)*sizePerWallet)
}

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
