package checkpoint

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
)

// recordSpool returns the records that a whole download of newLongState leaves.
func recordSpool() [][]byte {
	state, spool := newLongState(), new(memorydisk.Spool)
	x := newTransfer(64, state, state, state)
	x.fetcher.Resume(0, spool, 0)
	x.run()
	return spool.Records
}

// resumeTransfer returns a transfer whose checkpoint is too old for a new download.
func resumeTransfer(records [][]byte, after uint64) *transfer {
	state := newLongState()
	x := newTransfer(64, state, state, state)
	x.fetcher.after = checkpointIndex
	x.fetcher.Resume(0, &memorydisk.Spool{Records: slices.Clone(records)}, after)
	return x
}

func TestDownloadResumesAfterEachRecordOfItsSpool(t *testing.T) {
	records, expected := recordSpool(), listRecords(newLongState())
	for chunkCount := range records {
		x := resumeTransfer(records[:1+chunkCount], 0)
		if x.run() != Verified || !slices.Equal(x.installed.records, expected) {
			t.Fatalf("after %d chunks: failure is %v, with %d records", chunkCount, x.fetcher.GetFailure(), len(x.installed.records))
		}
		if size := x.fetcher.environment.Counters.ReceivedBytes.Load(); size != x.fetcher.receiver.offer.Size-uint64(64*chunkCount) {
			t.Errorf("after %d chunks: received %d more bytes", chunkCount, size)
		}
	}
}

func TestDownloadResumesWithinTheIndex(t *testing.T) {
	first, expected := newIndexTransfer()
	spool := new(memorydisk.Spool)
	first.fetcher.Resume(0, spool, 0)
	first.run()
	x, _ := newIndexTransfer()
	x.fetcher.after = checkpointIndex
	x.fetcher.Resume(0, &memorydisk.Spool{Records: spool.Records[:len(spool.Records)-9]}, 0)
	if result, size := x.run(), x.fetcher.environment.Counters.ReceivedBytes.Load(); result != Verified || !slices.Equal(x.installed.records, expected) || size > 10*64 {
		t.Errorf("state is %d after %d more bytes, with %d records", result, size, len(x.installed.records))
	}
}

func TestSpoolAloneCompletesNoDownload(t *testing.T) {
	_, spools := newRetainedTransfer(1)
	// A crash during RetainSpool leaves the last chunk in the spool.
	for _, records := range [][][]byte{recordSpool(), spools[0].Retained} {
		x := resumeTransfer(records, 0)
		x.drainTasks()
		for _, source := range x.sources {
			mustSucceed(source.Close())
		}
		if result := x.run(); result != Failed || x.fetcher.ShouldRetryWithoutLog() {
			t.Errorf("with %d records, state is %d, expected Failed, and a retry with the log", len(records), result)
		}
	}
}

func TestOutdatedOrForgedSpoolIsNotVerified(t *testing.T) {
	forgedHeader, forgedChunk := recordSpool(), recordSpool()
	forgedHeader[0] = bytes.ReplaceAll(forgedHeader[0], []byte(`"Term":1`), []byte(`"Term":2`))
	forgedChunk[9][30] ^= 1
	for name, x := range map[string]*transfer{
		"header": resumeTransfer(forgedHeader, 0), "chunk": resumeTransfer(forgedChunk, 0), "index": resumeTransfer(recordSpool(), checkpointIndex),
	} {
		if result := x.run(); result != Failed {
			t.Errorf("%s: state is %d, expected Failed", name, result)
		}
	}
}

func FuzzSpoolHeader(f *testing.F) {
	records, expected := recordSpool(), listRecords(newLongState())
	f.Add(records[0])
	f.Fuzz(func(t *testing.T, header []byte) {
		if x := resumeTransfer(append([][]byte{header}, records[1:]...), 0); x.run() == Verified && !slices.Equal(x.installed.records, expected) {
			t.Errorf("verified %d other records", len(x.installed.records))
		}
	})
}

func FuzzSpooledChunk(f *testing.F) {
	records, expected := recordSpool(), listRecords(newLongState())
	f.Add(records[1])
	f.Fuzz(func(t *testing.T, record []byte) {
		x := resumeTransfer([][]byte{records[0], record}, 0)
		if x.run(); !slices.Equal(x.installed.records, expected[:len(x.installed.records)]) {
			t.Errorf("installed the other records %v", x.installed.records)
		}
	})
}
