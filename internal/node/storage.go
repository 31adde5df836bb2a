package node

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// coreStorage is the store as the deterministic core sees it.
type coreStorage struct {
	*storage.Store
	retirements *retirements
}

func (s coreStorage) InstallShard(shard cluster.Shard) (disk.Installation, error) {
	return s.Store.InstallShard(shard)
}

// RetireShard has a goroutine of its own, because archive_dir may be slow or hang.
func (s coreStorage) RetireShard(shard cluster.Shard, done func(error)) {
	go func() { done(s.retirements.retireShard(shard)) }()
}
