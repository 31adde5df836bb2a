package keygen

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// maxCachedBatches is room for 4 million wallets in full batches, in 128 MiB.
const maxCachedBatches = 1 << 16

// sharingID identifies one sharing of one batch of keys. The root binds the wallets and their addresses.
type sharingID struct {
	root           [32]byte
	dealingAttempt uint64
}

// Keyring decrypts this operator's key shares from the ledger's key batches and caches them. Shares
// are never stored in any other form. It is safe for concurrent use.
type Keyring struct {
	files *secrets.Store
	cache *lru.Cache[sharingID, []group.Scalar]
}

// NewKeyring returns an empty Keyring.
func NewKeyring(files *secrets.Store) *Keyring {
	cache, _ := lru.New[sharingID, []group.Scalar](maxCachedBatches) // fails only for a size below 1
	return &Keyring{files: files, cache: cache}
}

// GetCachedShares returns the shares of batch, or nil. batch need not hold its dealings.
func (k *Keyring) GetCachedShares(batch *keybatch.State) []group.Scalar {
	shares, _ := k.cache.Peek(sharingID{batch.Root, batch.DealingAttempt}) // Get would also rewrite four cold list nodes.
	return shares
}

// LoadShares returns the shares of batch, verified against its commitments: those that were dealt,
// or else those of a completed repair. A miss takes about a millisecond.
func (k *Keyring) LoadShares(batch *keybatch.State) ([]group.Scalar, error) {
	if shares := k.GetCachedShares(batch); shares != nil {
		return shares, nil
	}
	return k.decryptShares(batch)
}

// decryptShares is LoadShares without the cache lookup, so it shows what a restart would find.
func (k *Keyring) decryptShares(batch *keybatch.State) ([]group.Scalar, error) {
	file, err := k.findKeyFile(&batch.Batch)
	if err != nil {
		return nil, err
	}
	operator := k.files.GetOperator()
	shares, err := dkg.OpenShares(batch.Batch, batch.Dealings, operator, file.DecryptionKey)
	if repair := batch.GetRepair(operator); err != nil && repair != nil && repair.IsComplete() {
		shares, err = dkg.OpenRepair(describeRepair(batch, operator), file.DecryptionKey, repair.Contributions)
	}
	if err != nil {
		return nil, err
	}
	k.cache.Add(sharingID{batch.Root, batch.DealingAttempt}, shares)
	return shares, nil
}

// findKeyFile returns the file to which batch's dealings are encrypted.
func (k *Keyring) findKeyFile(batch *dkg.Batch) (*secrets.KeyFile, error) {
	key := batch.Recipients[k.files.GetOperator()-1]
	if file := k.files.FindByEncryptionKey(key); file != nil {
		return file, nil
	}
	return nil, fmt.Errorf("the key file with the encryption key %x is not loaded", key)
}

// describeRepair returns the parameters of target's latest repair, which must exist.
func describeRepair(batch *keybatch.State, target cluster.Operator) dkg.Repair {
	return dkg.Repair{Batch: batch.Batch, Dealings: batch.Dealings, Target: target, Helpers: batch.GetRepair(target).Helpers}
}
