package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// writeEntries archives the entries from index 1, and returns the size of the files and the result of MeasureFiles.
func writeEntries(t *testing.T, fileSystem vfs.FS, entries []disk.Entry) (size, measuredSize uint64) {
	stored, lastIndex := memorydisk.New(), uint64(len(entries))
	stored.Log().Append(disk.LogWrite{Entries: entries}, func(err error) { storagetest.MustSucceed(t, err) })
	stored.Sync()
	_, writeErr := openTestLocation(t, fileSystem).Write(0, stored.Log(), disk.LogState{}, lastIndex, func(fileSize int) { size += uint64(fileSize) })
	measuredSize, measureErr := MeasureFiles(0, stored.Log(), disk.LogState{}, lastIndex)
	storagetest.MustSucceed(t, errors.Join(writeErr, measureErr))
	return size, measuredSize
}

func collectEntries(fileSystem vfs.FS, firstIndex uint64) (entries []disk.Entry, _ error) {
	for entry, err := range ReadEntries(fileSystem, cluster.ID{}, 0, firstIndex, testArchiveDirectory) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func areEntriesEqual(a, b disk.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

func makeRepetitiveEntries(firstIndex, lastIndex uint64) (entries []disk.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, disk.Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index), 7}, 100)})
	}
	return entries
}

func TestArchiveKeepsAnyEntriesWithinItsMeasuredSize(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, fileSystem := rand.New(source), vfs.NewMem()
		entries := make([]disk.Entry, 1+random.IntN(3*maxRecordEntryCount))
		for i := range entries {
			data := make([]byte, random.IntN(1<<random.IntN(11)))
			if random.IntN(2000) == 0 {
				data = make([]byte, maxCompressedRecordSize-50+random.IntN(100))
			}
			_, _ = source.Read(data[:len(data)*int(seed%4)/3])
			entries[i] = disk.Entry{Index: uint64(i + 1), Term: uint64(1 + i/700), Type: uint8(random.IntN(3)), Data: data}
		}
		size, measuredSize := writeEntries(t, fileSystem, entries)
		skippedCount := random.IntN(len(entries))
		read, err := collectEntries(fileSystem, uint64(skippedCount+1))
		if err != nil || !slices.EqualFunc(read, entries[skippedCount:], areEntriesEqual) || size > measuredSize || seed%4 == 0 && size > measuredSize-measuredSize/100 {
			t.Errorf("seed %d: read %d of %d entries with error %v, from %d of %d measured bytes", seed, len(read), len(entries)-skippedCount, err, size, measuredSize)
		}
	}
}

func TestEntriesAtTheLimitOfCompressionAreReadable(t *testing.T) {
	overheadSize := len(appendPlainRecord(nil, &wal.Record{Write: disk.LogWrite{Entries: []disk.Entry{{Data: make([]byte, maxRecordSize)}}}})) - maxRecordSize
	for excessSize, isCompressed := range []bool{true, false} {
		fileSystem, entries := vfs.NewMem(), []disk.Entry{{Index: 1, Term: 1, Data: make([]byte, maxCompressedRecordSize-overheadSize+excessSize)}}
		size, measuredSize := writeEntries(t, fileSystem, entries)
		if read, err := collectEntries(fileSystem, 1); err != nil || !slices.EqualFunc(read, entries, areEntriesEqual) || size < measuredSize != isCompressed {
			t.Errorf("%d bytes over the limit: read %d entries with error %v, from %d of %d measured bytes", excessSize, len(read), err, size, measuredSize)
		}
	}
}

func storeFile(t *testing.T, fileSystem vfs.FS, firstIndex, lastIndex uint64, data []byte) {
	storagetest.MustSucceed(t, errors.Join(storefs.CreateDirectory(fileSystem, testArchiveDirectory),
		storefs.WriteFile(fileSystem, filepath.Join(testArchiveDirectory, fileName{firstIndex: firstIndex, lastIndex: lastIndex}.String()), data)))
}

func TestArchivesOfBothVersionsAreJoined(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeEntries(t, fileSystem, makeRepetitiveEntries(1, 30))
	storeFile(t, fileSystem, 21, 40, appendPlainRecord([]byte(fileHeaderV1), &wal.Record{Kind: wal.RecordAppend, Write: disk.LogWrite{Entries: makeRepetitiveEntries(21, 40)}}))
	if read, err := collectEntries(fileSystem, 1); err != nil || !slices.EqualFunc(read, makeRepetitiveEntries(1, 40), areEntriesEqual) {
		t.Errorf("read %d entries with error %v, expected 40", len(read), err)
	}
}

// encodeFrameFile gives frame a valid checksum.
func encodeFrameFile(frame []byte) []byte {
	return appendPlainRecord(encodeFileHeader(0), &wal.Record{Kind: wal.RecordAppend, Write: disk.LogWrite{Metadata: frame}})
}

func compressEntries(entries ...disk.Entry) []byte {
	return compressor.EncodeAll(appendPlainRecord(nil, &wal.Record{Kind: wal.RecordAppend, Write: disk.LogWrite{Entries: entries}}), nil)
}

func TestInvalidCompressedRecordIsCorrupt(t *testing.T) {
	valid := compressEntries(makeRepetitiveEntries(1, 1)...)
	for name, frame := range map[string][]byte{
		"empty": {}, "truncated": valid[:len(valid)-1], "no record": compressor.EncodeAll([]byte("other content"), nil),
		"too large": compressEntries(disk.Entry{Index: 1, Term: 1, Data: make([]byte, maxCompressedRecordSize)}),
	} {
		fileSystem := vfs.NewMem()
		if storeFile(t, fileSystem, 1, 1, encodeFrameFile(frame)); !errors.Is(verifyFiles(t, fileSystem), disk.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected disk.ErrCorrupt", name, verifyFiles(t, fileSystem))
		}
	}
}

// FuzzReadEntries also uses its input as a frame and as a record's content, so that no checksum keeps it from the decoders.
func FuzzReadEntries(f *testing.F) {
	frame, plain := compressEntries(makeRepetitiveEntries(1, 3)...), appendPlainRecord(nil, &wal.Record{Write: disk.LogWrite{Entries: makeRepetitiveEntries(1, 3)}})
	for _, seed := range [][]byte{frame, plain, encodeFrameFile(frame), []byte(fileHeaderV1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, encodeFrameFile(data), encodeFrameFile(compressor.EncodeAll(data, nil))} {
			fileSystem := vfs.NewMem()
			storeFile(t, fileSystem, 1, 3, file)
			entries, err := collectEntries(fileSystem, 1)
			isConsecutive := slices.EqualFunc(entries, makeRepetitiveEntries(1, uint64(len(entries))), func(a, b disk.Entry) bool { return a.Index == b.Index })
			if !isConsecutive || (err == nil) != (len(entries) == 3) {
				t.Fatalf("read %+v with error %v, expected entries 1 to 3, or fewer and an error", entries, err)
			}
		}
	})
}
