package keyindex

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A filter file holds the ribbon filter of one run. It has filterFileHeader, the blocks, and a checksum of those and of the
// run's metadata and fences. A block has its fence, its seed, the number of words in a plane, and each plane. Numbers are little-endian.
//
// The file is derived from the run, so it is not synced, and one that is missing or invalid is written again.
const (
	filterSuffix     = ".filter"
	filterFileHeader = "cuvane index filter 1\n"
	blockHeaderSize  = 8 + 4 + 4
	filterBufferSize = 256 << 10
)

var errInvalidFilter = errors.New("the filter file is damaged or belongs to another run")

func (r *run) getFilterPath() string {
	return strings.TrimSuffix(r.getPath(), runSuffix) + filterSuffix
}

// finishFilterChecksum makes a valid filter file invalid for any other run. It covers r.fences, because a plain run has no FenceChecksum.
func (r *run) finishFilterChecksum(checksum uint32) []byte {
	var metadata []byte
	for _, field := range append([]uint64{r.Number, uint64(r.RecordCount), uint64(r.PageCount), uint64(cmp.Or(r.PagesChecksum, r.releasedChecksum.Load()))}, r.fences...) {
		metadata = binary.LittleEndian.AppendUint64(metadata, field)
	}
	return binary.LittleEndian.AppendUint32(nil, storefs.UpdateChecksum(checksum, metadata))
}

// loadReleasedChecksum reads a run without a PagesChecksum once, and calls pause at intervals.
func (r *run) loadReleasedChecksum(pause func() error) error {
	//guard:require I3 TestFilterFileOfASimilarRunIsWrittenAgain only=PagesChecksum
	if r.PagesChecksum != 0 || r.releasedChecksum.Load() != 0 {
		return nil
	}
	var checksum uint32
	buffer := make([]byte, filterBufferSize)
	for offset, end := int64(0), r.getPageCount()*pageSize; offset < end; offset += filterBufferSize {
		pages := buffer[:min(end-offset, filterBufferSize)]
		if err := cmp.Or(r.readAt(pages, offset), pause()); err != nil {
			return err
		}
		for page := range slices.Chunk(pages, pageSize) {
			checksum = storefs.UpdateChecksum(checksum, page[pagePayloadSize:])
		}
	}
	r.releasedChecksum.Store(checksum)
	return nil
}

// loadRibbonFilter writes the filter file unless that is valid, and meanwhile calls pause at intervals. depth must be positive.
func (r *run) loadRibbonFilter(ctx context.Context, depth int, pause func() error) (*ribbonFilter, error) {
	if err := r.loadReleasedChecksum(pause); err != nil {
		return nil, err
	}
	if filter, err := r.readFilterFile(depth); err == nil {
		return filter, nil
	}
	if err := r.writeFilterFile(ctx, pause); err != nil {
		_ = r.directory.fileSystem.Remove(r.getFilterPath()) // What remains is invalid.
		return nil, err
	}
	filter, err := r.readFilterFile(depth)
	if errors.Is(err, errInvalidFilter) {
		return nil, storefs.NewCorruptionError("%s differs from what was just written: %w", r.getFilterPath(), err)
	}
	if err != nil {
		return nil, storefs.ClassifyReadError(r.getFilterPath(), err)
	}
	return filter, nil
}

func (r *run) readFilterFile(depth int) (*ribbonFilter, error) {
	file, err := r.directory.fileSystem.Open(r.getFilterPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return r.decodeFilter(bufio.NewReaderSize(file, int(min(info.Size(), filterBufferSize))), info.Size(), depth)
}

// decodeFilter reads a filter file of size bytes, and allocates at most a few times that.
func (r *run) decodeFilter(reader io.Reader, size int64, depth int) (*ribbonFilter, error) {
	var data []byte
	var checksum uint32
	var err error
	unreadSize := size - crc32.Size
	readData := func(size int64) bool {
		if unreadSize -= size; unreadSize < 0 {
			return false
		}
		data = slices.Grow(data[:0], int(size))[:size]
		_, err = io.ReadFull(reader, data)
		checksum = storefs.UpdateChecksum(checksum, data)
		return err == nil
	}
	maxWordCount, blockCount := size/(8*planeCount), min(r.RecordCount/keysPerBlock+1, size/blockHeaderSize)
	if maxWordCount > math.MaxUint32 || !readData(int64(len(filterFileHeader))) || string(data) != filterFileHeader {
		return nil, cmp.Or(err, errInvalidFilter)
	}
	f := &ribbonFilter{depth: depth, fences: make([]uint64, 0, blockCount), blocks: make([]ribbonBlock, 0, blockCount)}
	for plane := 0; plane*stepsPerPlane < depth; plane++ {
		f.planes = append(f.planes, make([]uint64, 0, countPlaneWords(plane, depth, int(maxWordCount))))
	}
	for endWord := uint32(0); unreadSize > 0; {
		if !readData(blockHeaderSize) {
			return nil, cmp.Or(err, errInvalidFilter)
		}
		fence, seed, wordCount := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint32(data[12:])
		if wordCount < wordsPerEquation || !readData(8*planeCount*int64(wordCount)) {
			return nil, cmp.Or(err, errInvalidFilter)
		}
		endWord += wordCount
		f.fences, f.blocks = append(f.fences, fence), append(f.blocks, ribbonBlock{endWord, seed})
		f.appendWords(data, int(wordCount))
	}
	expected := r.finishFilterChecksum(checksum)
	unreadSize = crc32.Size
	//guard:reject I3 TestDamagedFilterFileIsWrittenAgain only=expected
	if len(f.blocks) == 0 || !readData(crc32.Size) || string(data) != string(expected) {
		return nil, cmp.Or(err, errInvalidFilter)
	}
	return f, nil
}

// appendWords adds a block's words to each plane, up to its capacity.
func (f *ribbonFilter) appendWords(data []byte, wordCount int) {
	for i, plane := range f.planes {
		for word := range min(wordCount, cap(plane)-len(plane)) {
			plane = append(plane, binary.LittleEndian.Uint64(data[8*(i*wordCount+word):]))
		}
		f.planes[i] = plane
	}
}

// A filterWriter writes a filter file from the ascending records of its run.
type filterWriter struct {
	directory *runDirectory
	file      io.Writer
	solver    ribbonSolver
	pace      func()
	// hashes holds those of the current block, whose keys have the high words from fence to lastHigh.
	hashes          []uint64
	fence, lastHigh uint64
	// data holds the bytes that are not written yet, and checksum covers those before them.
	data     []byte
	checksum uint32
}

func (r *run) writeFilterFile(ctx context.Context, pause func() error) error {
	d := r.directory
	file, err := storefs.CreateLargeFile(d.fileSystem, r.getFilterPath())
	if err != nil {
		return err
	}
	w := &filterWriter{directory: d, file: file, pace: d.pacer.StartPacing(ctx), data: []byte(filterFileHeader)}
	readErr := mergeRecords(nil, []filteredRun{{run: r}}, nil, false, func(record Record) bool {
		//guard:require I3 TestRibbonFilterHasEveryKey only=lastHigh
		if len(w.hashes) >= keysPerBlock && record.high != w.lastHigh {
			if err = w.addBlock(ctx); err == nil {
				err = pause()
			}
		}
		if len(w.hashes) == 0 {
			w.fence = record.high
		}
		w.hashes, w.lastHigh = append(w.hashes, record.GetHash()), record.high
		return err == nil
	})
	if err = cmp.Or(readErr, err); err == nil {
		if err = w.addBlock(ctx); err == nil {
			w.data = append(w.data, r.finishFilterChecksum(storefs.UpdateChecksum(w.checksum, w.data))...)
			err = w.writeData()
		}
	}
	return cmp.Or(err, file.Close())
}

func (w *filterWriter) addBlock(ctx context.Context) error {
	if w.directory.solvers.Acquire(ctx, 1) != nil {
		return disk.ErrClosed
	}
	seed, wordCount := w.solver.solveBlock(w.hashes)
	w.pace()
	w.directory.solvers.Release(1)
	w.data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.data, w.fence), seed), wordCount)
	for _, word := range w.solver.words {
		w.data = binary.LittleEndian.AppendUint64(w.data, word)
	}
	if w.hashes = w.hashes[:0]; len(w.data) < filterBufferSize {
		return nil
	}
	return w.writeData()
}

func (w *filterWriter) writeData() error {
	w.checksum = storefs.UpdateChecksum(w.checksum, w.data)
	w.directory.WrittenBytes.Add(uint64(len(w.data)))
	_, err := w.file.Write(w.data)
	w.data = w.data[:0]
	return err
}
