package supply

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Bob keeps the batches that he needs soon in memory, and the others in files. A batch is in one place at a time: in
// memory, in a running task, or in a file whose only key is in its segment (S9).

const (
	// maxSegmentLength makes a file about 2 MiB. minSegmentCount segments must fit in memory.
	maxSegmentLength, minSegmentCount = 64, 16
	// readyCover is how long the batches in memory last at the recent peak of demand, if the disk stalls.
	readyCover = 30 * time.Second
	// maxWriteCount files may be written at a time, and one for each peer may be read ahead.
	maxWriteCount = 2
	// writeRetryTicks is the pause after a failed write.
	writeRetryTicks = uint64(10 * time.Second / TickInterval)
)

// segment holds consecutive batches of one key epoch. It has either batches or file or, while a task moves it, neither.
type segment struct {
	sequenceRange
	keyEpoch api.KeyEpoch
	batches  []*bobBatch
	file     *poolFile
	// isRemoved tells a running task to erase its result.
	isRemoved bool
}

func (g *segment) countBatches() int { return int(g.end - g.start) }

// diskState passes to the Supplier of the next key epoch, with its running tasks.
type diskState struct {
	tasks      []*diskTask
	writeCount int
	// batchCount counts the batches that are in files or being written, and capacity is its limit.
	batchCount, capacity int
	// retryTicksLeft is the rest of the pause after a failed write.
	retryTicksLeft uint64
	// lostBatchCount counts the batches of the files that could not be read or authenticated.
	lostBatchCount int
}

func (s *Supplier) getSegmentLength() int {
	return min(max(s.getMemoryCapacity()/minSegmentCount, 1), maxSegmentLength)
}

func (b *bobPool) appendToSegment(batch *bobBatch, segmentLength int) {
	var last *segment
	if len(b.segments) > 0 {
		last = b.segments[len(b.segments)-1]
	}
	//guard:reject K5 TestFileKeepsTheKeyEpochOfItsBatches only=keyEpoch
	if last == nil || last.batches == nil || last.countBatches() >= segmentLength || last.end != b.nextSequence || last.keyEpoch != batch.keyEpoch {
		last = &segment{sequenceRange: sequenceRange{b.nextSequence, b.nextSequence}, keyEpoch: batch.keyEpoch}
		b.segments = append(b.segments, last)
	}
	last.batches = append(last.batches, batch)
	last.end++
	b.segmentBatchCount++
	b.promoteSegments()
}

// promoteSegments makes the first segments ready for use, as far as they are needed and in memory.
func (b *bobPool) promoteSegments() {
	for len(b.pool) < max(b.readyTarget, 1) && len(b.segments) > 0 && b.segments[0].batches != nil {
		g := popFirst(&b.segments)
		b.pool, b.segmentBatchCount = append(b.pool, g.batches...), b.segmentBatchCount-g.countBatches()
		g.batches = nil
	}
}

// removeSegments erases the selected segments, and starts to delete their files.
func (s *Supplier) removeSegments(b *bobPool, isSelected func(*segment) bool) {
	var names []string
	b.segments = slices.DeleteFunc(b.segments, func(g *segment) bool {
		if !isSelected(g) {
			return false
		}
		b.segmentBatchCount -= g.countBatches()
		b.epochCounts[g.keyEpoch] -= g.countBatches()
		if eraseBatches(g.batches); g.file != nil {
			file := s.takeFile(b, g)
			names = append(names, file.name)
			//guard:effect S9 TestBanErasesTheKeysAndFiles
			file.eraseKey()
		}
		//guard:effect S9 TestSegmentThatIsRemovedDuringItsTaskStaysRemoved
		g.isRemoved = true
		g.batches = nil
		return true
	})
	b.promoteSegments()
	s.deleteFiles(names)
}

func eraseBatches(batches []*bobBatch) {
	for _, batch := range batches {
		batch.erase()
	}
}

// takeFile moves the file of g, with its key, to the caller.
func (s *Supplier) takeFile(b *bobPool, g *segment) *poolFile {
	file := g.file
	//guard:effect S9 TestFileIsReadOnce
	g.file = nil
	b.diskBatchCount -= g.countBatches()
	s.disk.batchCount -= g.countBatches()
	return file
}

func (s *Supplier) deleteFiles(names []string) {
	if disk := s.config.Disk; len(names) > 0 {
		disk.StartTask(func() {
			for _, name := range names {
				disk.RemoveFile(name)
			}
		})
	}
}

// startWrite moves the batches of g to a new file. If that fails, they return to memory, and the file's key is erased.
func (s *Supplier) startWrite(p *peer, g *segment) {
	disk, batches, file := s.config.Disk, g.batches, s.newFile()
	//guard:effect S9 TestBatchesAreNotUsedWhileTheyAreWritten
	g.batches = nil
	s.disk.writeCount++
	s.disk.batchCount += len(batches)
	var err error
	s.startTask(func() { err = file.write(disk, batches) }, func(s *Supplier) {
		s.disk.writeCount--
		if err == nil && !g.isRemoved {
			g.file, p.bob.diskBatchCount = file, p.bob.diskBatchCount+len(batches)
			eraseBatches(batches)
			return
		}
		s.disk.batchCount -= len(batches)
		file.eraseKey()
		s.deleteFiles([]string{file.name})
		if err != nil {
			s.disk.retryTicksLeft = writeRetryTicks
		}
		s.restoreBatches(p, g, batches)
	})
}

// startRead moves the batches of g to memory. If that fails, they are lost, and nobody is blamed.
func (s *Supplier) startRead(p *peer, g *segment) {
	disk, file, sequences, keyEpoch := s.config.Disk, s.takeFile(&p.bob.bobPool, g), g.sequenceRange, g.keyEpoch
	var batches []*bobBatch
	s.startTask(func() { batches = file.consume(disk, sequences, keyEpoch) }, func(s *Supplier) {
		if batches == nil {
			s.disk.lostBatchCount += g.countBatches()
			s.removeSegments(&p.bob.bobPool, func(other *segment) bool { return other == g })
		}
		s.restoreBatches(p, g, batches)
	})
}

func (s *Supplier) restoreBatches(p *peer, g *segment, batches []*bobBatch) {
	if g.isRemoved {
		eraseBatches(batches)
	} else {
		g.batches = batches
	}
	if p.bob.promoteSegments(); p.isSynchronized {
		s.config.Host.HandleNewCorrelations(p.node)
	}
}

// maintainFiles runs on each tick.
func (s *Supplier) maintainFiles() {
	if s.config.Disk == nil {
		return
	}
	s.completeTasks()
	if s.disk.capacity = int(s.config.Disk.GetCapacity() / storedBatchBytes); s.disk.retryTicksLeft > 0 {
		s.disk.retryTicksLeft--
		s.disk.capacity = min(s.disk.capacity, s.disk.batchCount)
	}
	s.releaseDiskSpace()
	for _, p := range s.peers {
		b := &p.bob.bobPool
		if b.promoteSegments(); len(b.pool) < max(b.readyTarget, 1) && len(b.segments) > 0 && b.segments[0].file != nil {
			s.startRead(p, b.segments[0])
		}
		if s.disk.writeCount < maxWriteCount && s.disk.batchCount+s.getSegmentLength() <= s.disk.capacity {
			if g := b.findSegmentToWrite(s.getSegmentLength()); g != nil {
				s.startWrite(p, g)
			}
		}
	}
}

// findSegmentToWrite returns the newest segment that is in memory and can grow no further, or nil.
func (b *bobPool) findSegmentToWrite(segmentLength int) *segment {
	// The search usually ends at once, because the segments in memory are the last ones.
	for i, uncounted := len(b.segments)-1, b.segmentBatchCount-b.diskBatchCount; uncounted > 0; i-- {
		g := b.segments[i]
		if g.batches != nil && (i < len(b.segments)-1 || g.countBatches() >= segmentLength) {
			return g
		}
		if g.file == nil {
			uncounted -= g.countBatches()
		}
	}
	return nil
}

// releaseDiskSpace brings the files within the disk's capacity. The newest files of the largest pools move to memory while that has room, and are then dropped.
func (s *Supplier) releaseDiskSpace() {
	if s.disk.batchCount <= s.disk.capacity || len(s.peers) == 0 {
		return
	}
	dropped, searchEnds := map[*segment]bool{}, map[*peer]int{}
	fileCounts, excessCount := map[*peer]int{}, s.disk.batchCount-s.disk.capacity
	for _, p := range s.peers {
		fileCounts[p], searchEnds[p] = p.bob.diskBatchCount, len(p.bob.segments)
	}
	for excessCount > 0 {
		p := slices.MaxFunc(s.peers, func(a, b *peer) int { return fileCounts[a] - fileCounts[b] })
		if fileCounts[p] == 0 { // The rest is being written.
			break
		}
		searchEnds[p]--
		if g := p.bob.segments[searchEnds[p]]; g.file != nil {
			fileCounts[p], excessCount = fileCounts[p]-g.countBatches(), excessCount-g.countBatches()
			if dropped[g] = s.countMemoryWeight()+g.countBatches() > s.getMemoryCapacity(); !dropped[g] {
				s.startRead(p, g)
			}
		}
	}
	for _, p := range s.peers {
		s.removeSegments(&p.bob.bobPool, func(g *segment) bool { return dropped[g] })
	}
}
