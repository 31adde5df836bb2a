package node

import (
	"errors"
	"io"
	"io/fs"
	"time"
)

const (
	offlineRetryInterval = time.Second
	maxOfflineAttempts   = 4
)

// An offlineSegmentStore is the history.Store of a tool, which has no peer to ask and would have to begin its whole pass again.
type offlineSegmentStore struct{ segmentStore }

func openOfflineSegmentStore(url string) (offlineSegmentStore, error) {
	store, err := openSegmentStore(url)
	return offlineSegmentStore{store}, err
}

// ReadRange has the timeout of ReadBulkRange, and repeats a read unless the object is absent or short.
func (s offlineSegmentStore) ReadRange(name string, offset, length int) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		data, err := s.ReadBulkRange(name, offset, length)
		if err == nil || attempt == maxOfflineAttempts || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
			return data, err
		}
		time.Sleep(offlineRetryInterval)
	}
}
