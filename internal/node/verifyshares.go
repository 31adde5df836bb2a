package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// VerifyShares checks that a stopped node's key files open the operator's share of every wallet in its store, and the mask seeds
// for that share. It returns the number of wallets.
func VerifyShares(ctx context.Context, settings *config.Node, logger *slog.Logger) (walletCount int, err error) {
	loaded, err := settings.LoadKeyring()
	if err != nil {
		return 0, err
	}
	manifest, keyFiles := loaded.Credentials.Manifests.GetFirst(), loaded.Store
	segments, err := OpenOfflineHistory(manifest, settings.GetHistoryURL())
	if err != nil {
		return 0, err
	}
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for _, id := range store.ListShards() {
		log, stored, _ := store.OpenShard(id) // It cannot fail for a stored shard.
		opened, err := openOfflineLedger(manifest, id, segments.OpenBlocking(id, stored))
		if err == nil {
			err = applyCommittedEntries(opened, log)
		}
		if err != nil {
			return 0, fmt.Errorf("shard %d: %w", id, err)
		}
		// Earlier files open the shares only until the retirement, and connect to no peer.
		if newest := opened.GetCertifiedManifests().GetNewest(); keyFiles.FindKeyFile(newest) == nil {
			return 0, fmt.Errorf("shard %d: no key file has the key of operator %d in key epoch %d", id, keyFiles.GetOperator(), newest.Epoch)
		}
		keyring := keygen.NewKeyring(keyFiles)
		scanErr := stored.Scan([]byte{state.PrefixKeyBatch}, []byte{state.PrefixKeyBatch + 1}, false, func(key, _ []byte) bool {
			var batch *ledger.KeyBatch
			if batch, err = opened.GetKeySummary(logformat.KeyBatchID(state.ReadSerial(key))); err == nil && batch.IsGeneration() && batch.IsFinal() {
				walletCount, err = walletCount+len(batch.Wallets), verifyBatchShares(opened, keyring, batch, keyFiles.GetOperator())
			}
			return err == nil && ctx.Err() == nil
		})
		if err := errors.Join(scanErr, err, ctx.Err()); err != nil {
			return 0, fmt.Errorf("shard %d: %w", id, err)
		}
	}
	return walletCount, nil
}

// applyCommittedEntries adds the wallets that only log holds.
func applyCommittedEntries(opened *ledger.Ledger, log disk.Log) error {
	stored, err := log.Load()
	for end := min(stored.HardState.Commit, stored.LastIndex) + 1; err == nil && opened.GetHead().Index+1 < end; {
		var entries []disk.Entry
		entries, err = log.Entries(opened.GetHead().Index+1, end, replica.MaxEntryBytes)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = opened.Apply(entries[i].Index, replica.GetPayload(entries[i]))
		}
	}
	return cmp.Or(err, opened.Flush())
}

// verifyBatchShares requires that one of the batches that origin's wallets retain opens.
func verifyBatchShares(opened *ledger.Ledger, keyring *keygen.Keyring, origin *ledger.KeyBatch, operator cluster.Operator) error {
	keys, holders := opened.SelectKeys(state.KeyRef{Batch: origin.ID}, cluster.AllOperators)
	if holders.Contains(operator) && keyring.FindSeeds(opened, keys.Seeds) == nil {
		return fmt.Errorf("the key files do not give the mask seeds of key epoch %d", keys.Seeds.Epoch)
	}
	var causes error
	for _, retained := range opened.ListRetainedBatches(origin) {
		batch, err := opened.GetKeyBatch(retained.ID)
		if err == nil {
			_, err = keyring.LoadShares(batch)
		}
		if err == nil {
			return nil
		}
		causes = errors.Join(causes, err)
	}
	return fmt.Errorf("the shares of the %d wallets of key batch %d do not open: %w", len(origin.Wallets), origin.ID, causes)
}
