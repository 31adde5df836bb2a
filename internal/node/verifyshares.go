package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// VerifiedShard describes a stored shard whose shares open.
type VerifiedShard struct {
	Shard       cluster.Shard
	WalletCount int
	// NeededEpoch is the result of ledger.FindNeededEpoch.
	NeededEpoch api.KeyEpoch
}

// VerifyShares checks that keyFiles open the operator's share of every wallet in a stopped node's store, and the mask seeds
// for that share.
func VerifyShares(ctx context.Context, settings *config.Node, keyFiles *secrets.Store, logger *slog.Logger) (verified []VerifiedShard, err error) {
	err = VisitLedgers(settings, logger, func(id cluster.Shard, opened *ledger.Ledger, _ *history.State) error {
		// Earlier files open the shares only until the retirement, and connect to no peer.
		if newest := opened.GetCertifiedManifests().GetNewest(); keyFiles.FindKeyFile(newest) == nil {
			return fmt.Errorf("no key file has the key of operator %d in key epoch %d", keyFiles.GetOperator(), newest.Epoch)
		}
		keyring, walletCount := keygen.NewKeyring(keyFiles), 0
		for previousID := range opened.GetEpochStatus().LastBatch {
			opened.TrimCaches()
			batch, err := opened.GetKeySummary(previousID + 1)
			if err == nil && batch.IsGeneration() && batch.IsFinal() && !batch.IsAbandoned() {
				walletCount, err = walletCount+len(batch.Wallets), verifyBatchShares(opened, keyring, batch, keyFiles.GetOperator())
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
		verified = append(verified, VerifiedShard{id, walletCount, opened.FindNeededEpoch()})
		return nil
	})
	return verified, err
}

// VisitLedgers calls visit with each ledger of a stopped node, after its committed entries.
func VisitLedgers(settings *config.Node, logger *slog.Logger, visit func(cluster.Shard, *ledger.Ledger, *history.State) error) (err error) {
	manifest, err := config.LoadManifest(settings.ManifestFile)
	if err != nil {
		return err
	}
	segments, err := OpenOfflineHistory(manifest, settings.GetHistoryURL())
	if err != nil {
		return err
	}
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for _, id := range store.ListShards() {
		log, stored, _ := store.OpenShard(id) // It cannot fail for a stored shard.
		withSegments := segments.OpenBlocking(id, stored)
		opened, err := openOfflineLedger(manifest, id, withSegments)
		if err == nil {
			err = applyCommittedEntries(opened, log)
		}
		if err == nil {
			err = visit(id, opened, withSegments)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", id, err)
		}
	}
	return nil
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
	keys, holders := opened.SelectKeys(state.KeyRef{Batch: origin.ID}, ledger.Availability{Operators: cluster.AllOperators})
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
