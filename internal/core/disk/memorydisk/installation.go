package memorydisk

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/disk"
)

type installation struct {
	state         *tree
	entries       []disk.Entry
	preparedCount int
	publish       func(*Disk)
}

// NewInstallation returns a disk.Installation whose Commit passes a new, durable Disk to publish.
func NewInstallation(publish func(*Disk)) disk.Installation {
	return &installation{state: newTree(), publish: publish}
}

func (i *installation) Set(key, value []byte) error {
	i.state.ReplaceOrInsert(operation{bytes.Clone(key), append([]byte{}, value...)})
	return nil
}

func (i *installation) AppendEntry(entry disk.Entry) error {
	entry.Data = bytes.Clone(entry.Data)
	i.entries = append(i.entries, entry)
	return nil
}

func (i *installation) PrepareLog(_, _ uint64) (hasMore bool, err error) {
	const entriesPerCall = 8
	i.preparedCount += entriesPerCall
	return i.preparedCount < len(i.entries), nil
}

func (i *installation) Commit(base disk.LogState) error {
	base.Metadata, base.LastIndex = bytes.Clone(base.Metadata), base.BaseIndex
	if err := base.Apply(disk.LogWrite{Entries: i.entries}); err != nil {
		return err
	}
	i.publish(&Disk{logState: base, entries: i.entries, current: i.state.Clone(), durable: i.state.Clone()})
	return nil
}

func (i *installation) Abort() { i.state, i.entries = newTree(), nil }
