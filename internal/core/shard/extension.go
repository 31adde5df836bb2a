package shard

import (
	"cmp"
	"errors"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// An extensionCheck is a ledger.ExtensionCheck that also reads the checkpoint's history segments, after its stream.
type extensionCheck struct {
	*ledger.ExtensionCheck
	catalog  history.Catalog
	segments disk.Reader
	// isReading says that a background task owns the fields above.
	isReading, isComplete bool
	retryAt               time.Duration
	err                   error
}

func (m *member) newExtensionCheck() (*extensionCheck, error) {
	started, err := m.ledger.NewExtensionCheck()
	if err != nil {
		return nil, err
	}
	check := &extensionCheck{ExtensionCheck: started, catalog: history.Catalog{Kind: history.Kind(started.GetEvictedPrefix())}}
	check.segments = m.set.History.NewReader(m.shard.id, &check.catalog)
	return check, nil
}

// checkedInstallation passes each record of a checkpoint to extension too.
type checkedInstallation struct {
	disk.Installation
	extension *extensionCheck
}

func (i checkedInstallation) Set(key, value []byte) error {
	i.extension.catalog.AddRecord(key, value)
	return cmp.Or(i.extension.AddRecord(key, value), i.Installation.Set(key, value))
}

// advanceExtensionCheck requires that the stream has matched its digest, because the roots must be those that were signed.
func (s *Shard) advanceExtensionCheck(now time.Duration) {
	check := s.extension
	if check.isReading || now < check.retryAt {
		return
	}
	check.isReading = true
	s.set.throttle.addTask(func() {
		var err error
		if !check.IsExtension() {
			err = check.AddEvictedRecords(check.segments)
		}
		pending, isPending := errors.AsType[disk.PendingRead](err)
		if !isPending {
			s.post(func() { check.isReading, check.isComplete, check.err = false, true, err })
			return
		}
		pending.Notify(func(err error) {
			s.post(func() {
				if check.isReading = false; err != nil {
					check.retryAt = now + minRebuildDelay
				}
			})
		})
	})
}
