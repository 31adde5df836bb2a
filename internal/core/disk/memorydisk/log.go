package memorydisk

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/disk"
)

type pendingAppend struct {
	write disk.LogWrite
	done  func(error)
}

type log struct{ *Disk }

func (l log) Load() (disk.LogState, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	loaded := l.logState
	loaded.Metadata = bytes.Clone(loaded.Metadata)
	return loaded, nil
}

func (l log) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.logState.CheckRange(low, high); err != nil {
		return nil, err
	}
	var entries []disk.Entry
	firstIndex := l.logState.BaseIndex + 1
	for _, entry := range l.entries[low-firstIndex : high-firstIndex] {
		if maxBytes -= len(entry.Data); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entry.Data = bytes.Clone(entry.Data)
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l log) TryEntries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	return l.Entries(low, high, maxBytes)
}

func (l log) Append(write disk.LogWrite, done func(error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = append(l.pending, pendingAppend{write, done})
}

// applyWrite makes write durable. The caller holds the mutex.
func (d *Disk) applyWrite(write disk.LogWrite) error {
	if d.failure != nil {
		return d.failure
	}
	if err := d.logState.Apply(write); err != nil {
		return err
	}
	if len(write.Entries) > 0 {
		d.entries = d.entries[:write.Entries[0].Index-d.logState.BaseIndex-1]
	}
	for _, entry := range write.Entries {
		entry.Data = bytes.Clone(entry.Data)
		d.entries = append(d.entries, entry)
	}
	return nil
}
