package checkpoint

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// writeNextChunk starts to write the chunk after the written ones, if that is at hand.
func (f *Fetcher) writeNextChunk() {
	switch {
	case f.isWriting || f.isCanceled || f.state != Fetching:
	case f.isReplaying:
		f.replayChunk()
	case len(f.window) == 0 || f.window[0].digest == nil:
	case f.receiver.acceptChunk(f.window[0].received, *f.window[0].digest):
		f.writeChunk(f.window[0].received)
	default:
		sender := f.window[0].sender
		f.environment.Logger.Warn("a node sent a false chunk of a checkpoint", "shard", f.environment.Shard, "node", sender, "chunk", f.writtenCount)
		f.window[0].reset()
		f.dropSource(sender, fmt.Errorf("chunk %d from node %v: %w", f.writtenCount, sender, errForgedChunk))
	}
}

// writeChunk installs and spools an accepted chunk at the same time. The spool gets the last one only from RetainSpool.
func (f *Fetcher) writeChunk(chunk *peerproto.Chunk) {
	var err error
	tasks := []func(){func() { err = f.receiver.writeChunk(chunk) }}
	if isLastChunk(chunk) {
		f.lastChunk = chunk
	} else if f.spool != nil {
		tasks = append(tasks, func() { f.spoolChunk(chunk) })
	}
	f.startWrite(tasks, func() {
		f.window = slices.Delete(f.window, 0, 1)
		f.finishWrite(chunk, err)
	})
}

func (f *Fetcher) replayChunk() {
	var chunk *peerproto.Chunk
	err := errForgedChunk
	f.startWrite([]func(){func() {
		if chunk = f.readSpooledChunk(); chunk != nil && f.receiver.acceptChunk(chunk, ComputeDigest(chunk)) {
			err = f.receiver.writeChunk(chunk)
		}
	}}, func() {
		if f.isReplaying = chunk != nil; f.isReplaying {
			f.finishWrite(chunk, err)
		}
	})
}

// startWrite runs tasks in the background, and then finish on the event loop.
func (f *Fetcher) startWrite(tasks []func(), finish func()) {
	f.isWriting = true
	runningCount := len(tasks)
	for _, task := range tasks {
		f.environment.StartTask(func() {
			task()
			f.environment.Post(func() {
				if runningCount--; runningCount == 0 {
					f.isWriting = false
					finish()
					f.writeNextChunk()
				}
			})
		})
	}
}

func (f *Fetcher) finishWrite(chunk *peerproto.Chunk, err error) {
	f.writtenCount, f.writtenSize = f.writtenCount+1, f.writtenSize+uint64(len(chunk.Data))
	switch {
	case errors.Is(err, errForgedChunk), errors.Is(err, errBadStream), errors.Is(err, disk.ErrNoSpace):
		f.fail(fmt.Errorf("at chunk %d: %w", f.writtenCount-1, err))
	case err != nil:
		f.err = err
		f.fail(err)
	case isLastChunk(chunk) && f.state == Fetching:
		f.state = Verified
	}
}
