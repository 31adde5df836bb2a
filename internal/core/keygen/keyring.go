package keygen

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

const (
	// maxCachedBatches is room for 4 million wallets in full batches, in 128 MiB.
	maxCachedBatches = 1 << 16
	// maxCachedSeedBatches is room for two epochs of every shard.
	maxCachedSeedBatches = 2 * cluster.MaxShardCount
)

var errMissingKeyFile = errors.New("the key file is not loaded")

// ClassifyShareError returns the kind of alarm for an error that may wrap one of Keyring.LoadShares.
func ClassifyShareError(err error) alarm.Kind {
	if errors.Is(err, errMissingKeyFile) {
		return alarm.MissingKeyFile
	}
	return alarm.BadKeyShare
}

// sharingID identifies the dealings of one batch.
type sharingID struct {
	// hash is the root of a generated batch, which binds the wallets and their addresses. A resharing's root does not depend
	// on its dealings, which a recovery may replace.
	hash           [32]byte
	dealingAttempt uint64
}

func getSharingID(batch *keybatch.State) sharingID {
	//guard:require K4 TestKeyringDistinguishesResharingsWithOneRoot
	if batch.IsGeneration() {
		return sharingID{batch.Root, batch.DealingAttempt}
	}
	return sharingID{hash: batch.DealingsHash}
}

// ShareKey names the shares of one batch in a ShareCache, and holds the key file under which they are encrypted.
type ShareKey struct {
	File     *secrets.KeyFile
	Epoch    api.KeyEpoch
	Sharing  [sha256.Size + 8]byte
	KeyCount int
}

// A ShareCache keeps verified shares across restarts. It may lose any, and is safe for concurrent use.
type ShareCache interface {
	// ReadShares returns the shares that were last written for key, or nil.
	ReadShares(key *ShareKey) []group.Scalar
	WriteShares(key *ShareKey, shares []group.Scalar)
	// ObserveRecovery drops all shares, unless it has had recoveryTime before.
	ObserveRecovery(recoveryTime uint64) (isNew bool)
}

// Keyring decrypts this operator's key shares and mask seeds from the ledger's batches and caches them. It is safe for concurrent use.
type Keyring struct {
	// Disk is nil, or is set before the first use.
	Disk  ShareCache
	files *secrets.Store
	cache *lru.Cache[sharingID, []group.Scalar]
	seeds *lru.Cache[sharingID, *mask.Seeds]
}

// NewKeyring returns an empty Keyring.
func NewKeyring(files *secrets.Store) *Keyring {
	cache, _ := lru.New[sharingID, []group.Scalar](maxCachedBatches) // fails only for a size below 1
	seeds, _ := lru.New[sharingID, *mask.Seeds](maxCachedSeedBatches)
	return &Keyring{files: files, cache: cache, seeds: seeds}
}

// ObserveRecovery takes the time of the latest recovery on a shard's log. That can replace a generation's dealings by others with
// the same root, so no share from before it may be used.
func (k *Keyring) ObserveRecovery(recoveryTime uint64) {
	if k.Disk != nil && k.Disk.ObserveRecovery(recoveryTime) {
		k.cache.Purge()
	}
}

// GetCachedShares returns the shares of batch from memory or from k.Disk, or nil. batch need not hold its dealings.
func (k *Keyring) GetCachedShares(batch *keybatch.State) []group.Scalar {
	id := getSharingID(batch)
	if shares, isCached := k.cache.Peek(id); isCached { // Get would also rewrite four cold list nodes.
		return shares
	}
	// A recovery can replace a generation's dealings by others with the same root. So a verdict never rests on the disk.
	//guard:reject I2 TestStoredSharesServeOnlyConfirmedBatches only=Confirmed
	if k.Disk == nil || !batch.Confirmed.Contains(k.files.GetOperator()) {
		return nil
	}
	file := k.findKeyFile(batch)
	if file == nil {
		return nil
	}
	shares := k.Disk.ReadShares(makeShareKey(batch, file))
	if shares != nil {
		k.cache.Add(id, shares)
	}
	return shares
}

func makeShareKey(batch *keybatch.State, file *secrets.KeyFile) *ShareKey {
	id, key := getSharingID(batch), &ShareKey{File: file, Epoch: batch.KeyEpoch, KeyCount: batch.Batch.KeyCount}
	binary.BigEndian.PutUint64(key.Sharing[copy(key.Sharing[:], id.hash[:]):], id.dealingAttempt)
	return key
}

// LoadShares returns the shares of batch, verified against its commitments: those that were dealt,
// or else those of a completed repair. A miss takes about a millisecond.
func (k *Keyring) LoadShares(batch *keybatch.State) ([]group.Scalar, error) {
	if shares := k.GetCachedShares(batch); shares != nil {
		return shares, nil
	}
	return k.decryptShares(batch)
}

// decryptShares is LoadShares without the cache lookup, so it shows what an empty disk would find.
func (k *Keyring) decryptShares(batch *keybatch.State) ([]group.Scalar, error) {
	operator, file := k.files.GetOperator(), k.findKeyFile(batch)
	if file == nil {
		return nil, fmt.Errorf("key epoch %d: %w: put it beside key_file, or, if it was erased or is a predecessor's, "+
			"let three other operators finish the resharing", batch.KeyEpoch, errMissingKeyFile)
	}
	shares, err := dkg.OpenShares(batch.Batch, batch.Dealings, operator, file.DecryptionKey)
	if repair := batch.GetRepair(operator); err != nil && repair != nil && repair.IsComplete() {
		shares, err = dkg.OpenRepair(describeRepair(batch, operator), file.DecryptionKey, repair.Contributions)
	}
	if err != nil {
		return nil, err
	}
	if k.cache.Add(getSharingID(batch), shares); k.Disk != nil {
		k.Disk.WriteShares(makeShareKey(batch, file), shares)
	}
	return shares, nil
}

// findKeyFile returns the file to which batch's dealings are encrypted, or nil.
func (k *Keyring) findKeyFile(batch *keybatch.State) *secrets.KeyFile {
	return k.files.FindByEncryptionKey(batch.Batch.Recipients[k.files.GetOperator()-1])
}

// FindSeeds returns the mask seeds with the given name, which may come from a peer. It returns nil if state has none, if this
// operator lacks them, or after a disk error. It runs on state's event loop, where a miss takes about a millisecond.
func (k *Keyring) FindSeeds(state Ledger, name logformat.MaskSeeds) *mask.Seeds {
	manifests, operator := state.GetManifests(), k.files.GetOperator()
	// A departed operator may hand over its key file, but only for dealing.
	//guard:reject K5 TestPredecessorsKeyFileOnlyDeals
	if !manifests.GetContinuingOperators(name.Epoch).Contains(operator) {
		return nil
	}
	if name == (logformat.MaskSeeds{}) {
		if file := k.files.FindKeyFile(manifests.GetFirst()); file != nil {
			return file.Seeds
		}
		return nil
	}
	batch := state.FindKeySummary(name.SeedBatch)
	//guard:reject K4 TestFindSeedsRejectsEveryOtherName only=PurposeSeeds
	//guard:reject K5 TestFindSeedsRejectsEveryOtherName only=KeyEpoch
	if batch == nil || batch.Batch.Purpose != dkg.PurposeSeeds || batch.KeyEpoch != name.Epoch || k.findKeyFile(batch) == nil {
		return nil
	}
	seeds, isCached := k.seeds.Peek(getSharingID(batch))
	if isCached {
		return seeds
	}
	batch, err := state.GetKeyBatch(batch.ID)
	if err != nil {
		return nil
	}
	if shares, err := k.LoadShares(batch); err == nil {
		seeds, _ = mask.NewSeeds(operator, dkg.DeriveSeeds(batch.Batch, operator, shares)) // fails only for other sets of holders
	}
	k.seeds.Add(getSharingID(batch), seeds) // Wrong dealings stay wrong.
	return seeds
}

// describeRepair returns the parameters of target's latest repair, which must exist.
func describeRepair(batch *keybatch.State, target cluster.Operator) dkg.Repair {
	return dkg.Repair{Batch: batch.Batch, Dealings: batch.Dealings, Target: target, Helpers: batch.GetRepair(target).Helpers}
}
