package epoch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/backup"
	"github.com/cuvane/cuvane/internal/operator/health"
)

// EraseOptions holds the arguments of Erase.
type EraseOptions struct {
	OwnNode
	// DataBackups holds results of `cuvane operator backup`, which together have every shard.
	DataBackups []string
	// AbandonsLostShards accepts that a backup of a lost shard, if one is found later, no longer opens its wallets.
	AbandonsLostShards bool
	// IsVerifyOnly deletes nothing, for a key directory that is read-only.
	IsVerifyOnly bool
	Logger       *slog.Logger
}

// Erase deletes one node's key files of earlier epochs, unless a replica or a backup still needs them (K8).
func Erase(ctx context.Context, options *EraseOptions, output io.Writer) error {
	keyring, err := options.loadCurrentKeyring()
	if err != nil {
		return err
	}
	manifests := keyring.Credentials.Manifests
	if len(keyring.Problems) > 0 {
		return fmt.Errorf("nothing was erased, because a file beside key_file may hold an old key: correct the error, or destroy or move that file: %w",
			errors.Join(keyring.Problems...))
	}
	if !options.IsVerifyOnly {
		if err := keyring.RemoveTemporaryFiles(); err != nil {
			return fmt.Errorf("remove a temporary key file: %w", err)
		}
	}
	obsolete := keyring.ListObsoleteFiles()
	if len(obsolete) == 0 {
		fmt.Fprintf(output, "No file beside key_file has a key from before that of key epoch %d.\n", manifests.GetNewest().Epoch)
		return nil
	}
	report, err := options.collectReport(ctx, manifests.GetNewestHash())
	if err != nil {
		return err
	}
	if err := checkReplicas(report, manifests.GetNewest().Epoch); err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	if len(report.LostShards) > 0 && !options.AbandonsLostShards {
		return fmt.Errorf("nothing was erased: a recovery has found no log of shards %v, and a backup of them would need the earlier keys: "+
			"recover them, or give up their wallets with --abandon-lost-shards", report.LostShards)
	}
	walletCount, err := options.checkBackups(ctx, keyring, report.LostShards)
	if err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	if options.IsVerifyOnly {
		fmt.Fprintf(output, "The backups open every wallet (count %d). Nothing was erased. Destroy the keys in %q, with all copies and the earlier backups of data_dir.\n"+
			"Then restart the node with the file of key epoch %d as key_file.\n", walletCount, obsolete, manifests.GetNewest().Epoch)
		return nil
	}
	if err := keyring.RemoveObsoleteFiles(); err != nil {
		return fmt.Errorf("the erasure is incomplete: %w; fix that and repeat it, or pass --verify-only if the directory is read-only, and do not delete key_file, which may have the current key by now", err)
	}
	fmt.Fprintf(output, "The backups open every wallet (count %d). Erased the keys in %q; %s has that of key epoch %d.\n"+
		"Restart the node, which has the old keys in its memory. Destroy all copies of them, and the earlier backups of data_dir.\n",
		walletCount, obsolete, options.Node.KeyFile, manifests.GetNewest().Epoch)
	return nil
}

// checkReplicas requires, in every shard, a voter of each operator that needs no key from before epoch.
func checkReplicas(report *health.Report, epoch api.KeyEpoch) error {
	if step := report.DescribeUnreconciledSeals(); step != "" {
		return errors.New(step)
	}
	for shard, operators := range report.ListRefreshedOperators(epoch) {
		//guard:reject K8 TestErasureNeedsFiveRefreshedVotersOfEveryShard
		if missing := operators.ListMissingNumbers(); missing != nil && !report.IsLost(shard) {
			return explainMissingVoters(report, fmt.Errorf(
				"in shard %d, operators %v have no caught-up voter, or one that still needs a key from before epoch %d: see `cuvane status`", shard, missing, epoch))
		}
	}
	return nil
}

// checkBackups returns the number of wallets whose shares the backups give without any other file.
func (o *EraseOptions) checkBackups(ctx context.Context, keyring *config.Keyring, lostShards []int) (walletCount int, _ error) {
	manifests := keyring.Credentials.Manifests
	keys, err := o.loadKeyBackup(keyring, manifests.GetNewest())
	if err != nil {
		return 0, err
	}
	chainPath := filepath.Join(filepath.Dir(o.KeyBackup), config.ChainFileName)
	stored, err := config.MergeChainFile(chainPath, manifests.Truncate(0))
	if err != nil {
		return 0, err
	}
	if !stored.ContainsManifest(manifests.GetNewestHash()) {
		return 0, fmt.Errorf("%s is missing or ends before key epoch %d, and no node starts without it: copy the node's there", chainPath, manifests.GetNewest().Epoch)
	}
	keyFiles := secrets.NewStore(keys.Operator, secrets.KeyFile{Identity: keys.Identity, DecryptionKey: keys.DecryptionKey})
	var verified []node.VerifiedShard
	for _, path := range o.DataBackups {
		shards, err := backup.Verify(ctx, backup.Options{Node: o.Node, Directory: path, Logger: o.Logger}, keyFiles)
		if err != nil {
			return 0, fmt.Errorf("--backup %s: %w; make a new one with `cuvane operator backup`", path, err)
		}
		verified = append(verified, shards...)
	}
	return countRestorableWallets(verified, manifests.GetNewest(), lostShards)
}

// countRestorableWallets requires a copy of each shard of current that needs no earlier key, except of lostShards.
func countRestorableWallets(verified []node.VerifiedShard, current *cluster.Manifest, lostShards []int) (walletCount int, _ error) {
	for shard := range cluster.Shard(current.ShardCount) {
		if slices.Contains(lostShards, int(shard)) {
			continue
		}
		index := slices.IndexFunc(verified, func(v node.VerifiedShard) bool {
			//guard:require K8 TestErasureNeedsABackupOfEveryShardFromAfterTheRefresh
			return v.Shard == shard && v.NeededEpoch == current.Epoch
		})
		if index < 0 {
			return 0, fmt.Errorf("no --backup has shard %d from after its last use of an earlier key: "+
				"run `cuvane operator backup` on each of this operator's nodes, and pass them all", shard)
		}
		walletCount += verified[index].WalletCount
	}
	return walletCount, nil
}
