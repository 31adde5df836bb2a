package shard

import (
	"cmp"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// A stagedInstallation receives a checkpoint into a staged state. It implements disk.Installation.
type stagedInstallation struct {
	storage   Storage
	shard     cluster.Shard
	state     disk.StagedState
	batch     disk.Batch
	batchSize int
	// These describe the last entry. A checkpoint has entries only if another fetcher has caused it, and they are dropped.
	lastIndex, lastTerm uint64
}

func (i *stagedInstallation) Set(key, value []byte) (err error) {
	i.batch.Set(key, value)
	if i.batchSize += len(key) + len(value); i.batchSize >= rebuildBatchSize {
		err = i.commitBatch()
	}
	return err
}

func (i *stagedInstallation) commitBatch() error {
	err := i.batch.Commit()
	i.batch, i.batchSize = i.state.NewBatch(), 0
	return err
}

func (i *stagedInstallation) AddIndexPart(part []byte) error { return i.state.AddIndexPart(part) }

func (i *stagedInstallation) AppendEntry(entry disk.Entry) error {
	i.lastIndex, i.lastTerm = entry.Index, entry.Term
	return nil
}

// PrepareLog makes all keys visible.
func (i *stagedInstallation) PrepareLog(_, _ uint64) (hasMore bool, err error) {
	if err := i.commitBatch(); err != nil {
		return false, err
	}
	return false, i.state.FinishIndex()
}

// Commit quarantines the whole replica and installs a copy of the state, with an empty log.
func (i *stagedInstallation) Commit(base disk.LogState) error {
	defer i.Abort()
	installation, err := i.storage.InstallShard(i.shard)
	if err != nil {
		return err
	}
	defer installation.Abort()
	var setErr error
	if err := i.state.Scan(nil, nil, false, func(key, value []byte) bool {
		setErr = installation.Set(key, value)
		return setErr == nil
	}); err != nil || setErr != nil {
		return cmp.Or(err, setErr)
	}
	if err := i.storage.QuarantineShard(i.shard); err != nil {
		return err
	}
	if i.lastIndex != 0 {
		base.BaseIndex, base.BaseTerm = i.lastIndex, i.lastTerm
	}
	return installation.Commit(base)
}

func (i *stagedInstallation) Abort() { i.state.Abort() }
