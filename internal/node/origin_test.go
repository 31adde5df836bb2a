package node

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/wire"
)

func TestHashChainShowsTheClusterOfAShardWithoutBusinesses(t *testing.T) {
	own, other, memory := &cluster.Manifest{ShardCount: 1}, &cluster.Manifest{ShardCount: 2}, memorydisk.New()
	entry := disk.Entry{Index: 1, Term: 1, Data: wire.EncodeEntry(1, nil)}
	memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{entry}}, func(error) {})
	memory.Sync()
	checkOrigin := func(manifest *cluster.Manifest, expected disk.Origin) {
		t.Helper()
		if origin, err := findOrigin(manifest, 0, memory.Log(), memory.State()); origin != expected || err != nil {
			t.Errorf("origin = %d, error = %v, expected %d", origin, err, expected)
		}
	}
	checkOrigin(other, disk.OriginUnknown)
	applied, err := ledger.Open(ledger.Config{Manifest: own, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: ledger.NewCacheBudget(0)})
	if err := errors.Join(err, applied.Apply(entry.Index, entry.Data), applied.Flush()); err != nil {
		t.Fatal(err)
	}
	checkOrigin(own, disk.OriginThisCluster)
	checkOrigin(other, disk.OriginOtherCluster)
}
