package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

var recordsLogs = flag.Bool("record-logs", false, "replace the stored logs of the current entry version with those that the tests' fixtures write")

// These bound the archive's size and the time of its replay.
const (
	maxRecordedLogSize = 72 << 10
	maxLogsPerTest     = 4
	maxHashesPerLog    = 50
)

func TestMain(m *testing.M) {
	flag.Parse()
	var recorder logRecorder
	if *recordsLogs {
		ledger.RecordLog = recorder.addLog
	}
	if exitCode := m.Run(); exitCode != 0 || !*recordsLogs {
		os.Exit(exitCode)
	}
	if err := recorder.writeArchive(fmt.Sprintf("testdata/version-%d-logs.jsonl.zst", logformat.CurrentEntryVersion)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type logRecorder struct {
	mutex sync.Mutex
	logs  []*storedLog
}

// addLog replays entries on a new ledger for their hashes, because a test may have changed its fixture's state directly.
func (r *logRecorder) addLog(t *testing.T, manifest *cluster.Manifest, entries [][]byte) {
	isCurrent := func(entry []byte) bool { return len(entry) > 0 && entry[0] == byte(logformat.CurrentEntryVersion) }
	if !slices.ContainsFunc(entries, isCurrent) || len(slices.Concat(entries...)) > maxRecordedLogSize {
		return
	}
	log := &storedLog{Name: t.Name(), Manifest: manifest.Encode(), StateHashes: make(map[uint64]string), HasFakeSignatures: true}
	config := log.newConfig(t)
	replica := log.openReplica(t, config)
	for i, entry := range entries {
		log.Entries = append(log.Entries, hex.EncodeToString(entry))
		checkError(t, replica.Apply(uint64(i+1), entry))
		if (len(entries)-1-i)%(1+len(entries)/maxHashesPerLog) == 0 {
			checkError(t, replica.Flush())
			log.StateHashes[uint64(i+1)] = hashState(t, config.State)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logs = append(r.logs, log)
}

func (r *logRecorder) writeArchive(path string) error {
	slices.SortStableFunc(r.logs, func(a, b *storedLog) int { return strings.Compare(a.Name, b.Name) })
	var lines bytes.Buffer
	countByTest := make(map[string]int)
	for _, log := range r.logs {
		testName, _, _ := strings.Cut(log.Name, "/")
		if countByTest[testName]++; countByTest[testName] > maxLogsPerTest {
			continue
		}
		if err := json.NewEncoder(&lines).Encode(log); err != nil {
			return err
		}
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoder.EncodeAll(lines.Bytes(), nil), 0o644)
}
