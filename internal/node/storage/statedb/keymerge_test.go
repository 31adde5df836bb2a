package statedb

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runCountingFS counts the open run files. It delays their closing, so that merges overlap.
type runCountingFS struct {
	vfs.FS
	mutex                sync.Mutex
	openCount, peakCount int
}

type countedFile struct {
	vfs.File
	counter *runCountingFS
}

func (c *runCountingFS) addCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openCount += delta
	c.peakCount = max(c.peakCount, c.openCount)
}

func (c *runCountingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, runSuffix) {
		return file, err
	}
	c.addCount(1)
	return countedFile{file, c}, nil
}

func (c *runCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return c.wrapFile(name, file, err)
}

func (c *runCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return c.wrapFile(name, file, err)
}

func (f countedFile) Close() error {
	time.Sleep(time.Millisecond)
	f.counter.addCount(-1)
	return f.File.Close()
}

// Under even load, the buffers of all shards fill at the same time.
func TestSimultaneousMergesStayWithinTheirDescriptors(t *testing.T) {
	const shardCount, batchCount, batchSize = 32, 5, 8
	fileSystem := &runCountingFS{FS: vfs.NewMem()}
	engine := newEngine(fileSystem)
	var states []*State
	for number := range uint32(shardCount) {
		state, err := engine.Create(Location{fmt.Sprint("/", number), number + 1})
		mustSucceed(t, err)
		states = append(states, state)
	}
	for number := range uint64(batchCount) {
		for _, state := range states {
			commitHashedKeys(t, state, number*batchSize, (number+1)*batchSize, formatHashedKey)
		}
		for _, state := range states {
			waitForMerger(t, state)
		}
	}
	for _, state := range states {
		mustSucceed(t, state.Close())
	}
	if fileSystem.peakCount > engine.config.MaxOpenFiles/2 || fileSystem.openCount != 0 {
		t.Errorf("%d run files were open at once and %d still are, expected at most %d and 0", fileSystem.peakCount, fileSystem.openCount, engine.config.MaxOpenFiles/2)
	}
}
