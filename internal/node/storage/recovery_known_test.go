package storage

import (
	"errors"
	"testing"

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
