package diskimage

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const blockSize = 4096

// A writeCache models a disk's volatile cache: a completed write is durable only after a flush.
// It passes all writes to the image, and keeps what a power loss must restore.
type writeCache struct {
	fuse.RawFileSystem
	image *os.File

	mutex sync.Mutex // Guards the fields below, and orders the writes and flushes.
	// flushedBlocks has the content at the last flush of each block that was written since, by its offset.
	flushedBlocks map[int64][]byte
	isUnpowered   bool
}

// Writev makes the server call Write, which it would otherwise bypass.
func (*writeCache) Writev(<-chan struct{}, *fuse.WriteIn, [][]byte) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS
}

func (c *writeCache) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset := int64(input.Offset) / blockSize * blockSize; offset < int64(input.Offset)+int64(len(data)); offset += blockSize {
		if c.flushedBlocks[offset] == nil {
			block := make([]byte, blockSize)
			if _, err := c.image.ReadAt(block, offset); err != nil {
				return 0, fuse.ToStatus(err)
			}
			c.flushedBlocks[offset] = block
		}
	}
	return c.RawFileSystem.Write(cancel, input, data)
}

func (c *writeCache) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	c.mutex.Lock()
	if !c.isUnpowered {
		clear(c.flushedBlocks)
	}
	c.mutex.Unlock()
	return c.RawFileSystem.Fsync(cancel, input)
}

// cutPower ignores the flushes of unmount, and then restores a random half of the blocks that were not flushed.
func (c *writeCache) cutPower(unmount func() error) error {
	c.mutex.Lock()
	c.isUnpowered = true
	c.mutex.Unlock()
	err := unmount()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, block := range c.flushedBlocks {
		if rand.IntN(2) == 0 {
			_, writeError := c.image.WriteAt(block, offset)
			err = errors.Join(err, writeError)
		}
	}
	clear(c.flushedBlocks)
	c.isUnpowered = false
	return errors.Join(err, c.image.Sync())
}
