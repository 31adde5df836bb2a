package node

import (
	"bytes"
	"iter"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// emptyState is the state of a ledger that is never flushed.
type emptyState struct{ disk.State }

func (emptyState) Get([]byte) ([]byte, bool, error)                         { return nil, false, nil }
func (emptyState) Scan(_, _ []byte, _ bool, _ func(_, _ []byte) bool) error { return nil }
func (emptyState) Prefetch([]byte)                                          {}

// findOriginByReplay uses that a ledger's hash chain starts from the cluster ID. It replays entries up to the first
// index whose hash diskState has, and compares the two. Without those entries, the origin is unknown.
func findOriginByReplay(
	manifest *cluster.Manifest, shard cluster.Shard, entries iter.Seq2[disk.Entry, error], commitIndex uint64, diskState disk.Reader,
) (disk.Origin, error) {
	appliedIndex, err := inspect.ReadAppliedIndex(diskState)
	if err != nil {
		return disk.OriginUnknown, err
	}
	replayed, err := openOfflineLedger(manifest, shard, emptyState{})
	if err != nil {
		return disk.OriginUnknown, err
	}
	for entry, err := range entries {
		if err != nil || entry.Index > appliedIndex || entry.Index != replayed.GetHead().Index+1 || replayed.Apply(entry.Index, replica.GetPayload(entry)) != nil {
			break
		}
		switch stored, err := ledger.ReadStoredHash(diskState, entry.Index); {
		case err != nil:
			return disk.OriginUnknown, err
		case stored == nil:
		case bytes.HasPrefix(new(replayed.GetHead()).Hash[:], stored):
			return disk.OriginThisCluster, nil
		case entry.Index > commitIndex: // A lost record may have replaced the entry.
			return disk.OriginUnknown, nil
		default:
			return disk.OriginOtherCluster, nil
		}
	}
	return disk.OriginUnknown, nil
}
