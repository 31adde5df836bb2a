package node

import (
	"cmp"
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/archive"
)

// replayCacheSize is the number of bytes that a ledger may cache while it replays a log outside a running shard.
const replayCacheSize = 1 << 30

// OpenClusterStore is storage.Open for a store that holds the ledgers of manifest's cluster, with their segments at historyURL.
func OpenClusterStore(manifest *cluster.Manifest, historyURL string, options storage.Options) (*storage.Store, error) {
	options.ClusterID, options.ReadAppliedIndex, options.IsStateOfLog = manifest.ComputeClusterID(), inspect.ReadAppliedIndex, isStateOfLog
	options.ShardCount, options.DecodeMembershipIndex, options.ReadAmbiguousHead = manifest.ShardCount, replica.DecodeMembershipIndex, readAmbiguousHead
	options.FindOrigin = func(shard cluster.Shard, log disk.Log, state disk.Reader) (disk.Origin, error) {
		return findOrigin(manifest, shard, archive.ReadEntries(vfs.Default, options.ClusterID, shard, 1, options.ArchiveDirectories...), log, state)
	}
	options.ReadFreeSpace = func() (uint64, uint64, error) { return readFreeSpace(unix.Statfs, options.DataDir) }
	options.ReplayArchives = func(id cluster.Shard, staged disk.State, entries iter.Seq2[disk.Entry, error], stored disk.LogState) error {
		urls := []string{historyURL}
		if options.Overlay != nil { // It receives the evicted segments.
			urls = []string{config.LocateDefaultHistory(options.DataDir), historyURL}
		}
		segments, err := OpenCombinedHistory(manifest, urls[0], urls[1:])
		if err != nil {
			return err
		}
		tiered := segments.OpenBlocking(id, staged)
		replayed, err := openOfflineLedger(manifest, id, tiered)
		if err != nil {
			return err
		}
		return shard.ReplayArchives(replayed, tiered.EvictBetween(entries), stored)
	}
	return storage.Open(options)
}

func openOfflineLedger(manifest *cluster.Manifest, id cluster.Shard, stored disk.State) (*ledger.Ledger, error) {
	return ledger.Open(ledger.Config{
		Manifest: manifest, Shard: id, State: stored, Chains: NewChains(manifest),
		Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(replayCacheSize),
	})
}

// isStateOfLog reports whether state's last timestamp is the last one in log up to the applied index. An entry and its
// replacement are an election apart, so their timestamps differ. The stored hashes cover verdicts, so they would need a replay.
// Before entry version 3, timestamps also differ while they are behind log time or are all archived. Such a state matches if its
// entries are known to be committed, because those are never replaced.
func isStateOfLog(state disk.Reader, log disk.Log) (bool, error) {
	appliedIndex, appliedTimestamp, stateErr := inspect.ReadLastApplied(state)
	stored, err := log.Load()
	if err := cmp.Or(stateErr, err); err != nil {
		return false, err
	}
	if appliedIndex <= stored.HardState.Commit {
		if hasTracking, err := inspect.TracksTimestamps(state); !hasTracking || err != nil {
			return err == nil, err
		}
	}
	timestamp, err := readLatestTimestamp(log, stored.BaseIndex, appliedIndex)
	if err != nil || timestamp != 0 || appliedTimestamp == 0 || appliedIndex <= stored.BaseIndex {
		return timestamp == appliedTimestamp, err
	}
	// log has no timestamp after BaseIndex, so state matches only if it has applied none there either.
	entriesSinceTimestamp, err := inspect.ReadEntriesSinceTimestamp(state)
	return entriesSinceTimestamp >= appliedIndex-stored.BaseIndex, err
}

// readAmbiguousHead returns the hash and the log time of a state from before entry version 3, and nil for a later one.
func readAmbiguousHead(state disk.Reader) ([]byte, error) {
	if hasTracking, err := inspect.TracksTimestamps(state); hasTracking || err != nil {
		return nil, err
	}
	appliedIndex, logTime, readErr := inspect.ReadLastApplied(state)
	hash, err := ledger.ReadStoredHash(state, appliedIndex)
	return binary.BigEndian.AppendUint64(hash, uint64(logTime)), cmp.Or(readErr, err)
}

// findOrigin tells from a replica's content whether manifest's cluster wrote it. It reads the log and the archives only if
// the state has no business, so that they are short.
func findOrigin(manifest *cluster.Manifest, shard cluster.Shard, archives iter.Seq2[disk.Entry, error], log disk.Log, diskState disk.Reader) (disk.Origin, error) {
	if int(shard) >= manifest.ShardCount {
		return disk.OriginOtherCluster, nil
	}
	clusterID := manifest.ComputeClusterID()
	origin, err := inspect.FindStateOrigin(clusterID, diskState)
	if origin != disk.OriginUnknown || err != nil {
		return origin, err
	}
	stored, err := log.Load()
	if err != nil {
		return origin, err
	}
	for index := stored.BaseIndex + 1; index <= stored.LastIndex && origin != disk.OriginThisCluster; index++ {
		entries, err := log.Entries(index, index+1, replica.MaxEntryBytes)
		if err != nil {
			return origin, err
		}
		origin = max(origin, inspect.FindEntryOrigin(clusterID, replica.GetPayload(entries[0])))
	}
	if origin != disk.OriginUnknown {
		return origin, nil
	}
	entries := storage.ReadEntriesFromStart(archives, log, stored.BaseIndex, stored.LastIndex)
	return findOriginByReplay(manifest, shard, entries, max(stored.HardState.Commit, stored.BaseIndex), diskState)
}
