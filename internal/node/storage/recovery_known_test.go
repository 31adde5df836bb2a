package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestRecordThatIsLostInBothCopiesCostsOnlyItsShard(t *testing.T) {
	f := newRepairFixture(t)
	position := f.writeLogs(20)[25]
	f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
	store := mustOpen(t, f.fileSystem, "next boot")
	var violation error
	if len(store.ListShards()) == 0 {
		violation = errors.New("the store has quarantined the other shard too")
	}
	mustSucceed(t, store.Close())
	knownbug.ExpectFailure(t, violation)
}

func TestAnchoredStoreOfAnotherClusterWithoutBusinessesIsRefused(t *testing.T) {
	fileSystem := vfs.NewMem()
	mustSucceed(t, useAsCluster(t, fileSystem, 0))
	var violation error
	if err := useAsCluster(t, fileSystem, 1, disk.OriginUnknown, disk.OriginUnknown); !errors.Is(err, ErrOtherCluster) {
		mustSucceed(t, err)
		violation = errors.New("the store was adopted")
	}
	knownbug.ExpectFailure(t, violation)
}
