package ledger_test

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// storedLog is one line of testdata/version-N-logs.jsonl.zst, which testdata/README.md describes.
type storedLog struct {
	Name     string          `json:"name"`
	Manifest json.RawMessage `json:"manifest"`
	Shard    cluster.Shard   `json:"shard"`
	// Entries are in hexadecimal, from index 1 on.
	Entries []string `json:"entries"`
	// StateHashes maps an index to the result of hashState after that entry. It always has the last index.
	StateHashes map[uint64]string `json:"state_hashes"`
	// Writes maps an index to keys and values, in hexadecimal, that are stored before that entry. They use up a
	// change quota in place of 512 MiB of requests.
	Writes map[uint64]map[string]string `json:"writes"`
	// HasFakeSignatures is set if the log's records hold the signatures of the package's test fixture.
	HasFakeSignatures bool `json:"fake_signatures"`
}

// If this test fails, logs of entry version 3 would replay to another state than their replicas have.
func TestVersion3LogsGiveTheirStates(t *testing.T) {
	slowtest.SkipIfShort(t)
	replayReleasedLogs(t, "testdata/version-3-logs.jsonl.zst", 502)
}

// If this test fails, logs of entry version 4 would replay to another state than their replicas have.
func TestVersion4LogsGiveTheirStates(t *testing.T) {
	slowtest.SkipIfShort(t)
	replayReleasedLogs(t, "testdata/version-4-logs.jsonl.zst", 265)
}

// If this test fails, logs of entry version 5 would replay to another state than their replicas have.
func TestVersion5LogsGiveTheirStates(t *testing.T) {
	slowtest.SkipIfShort(t)
	replayReleasedLogs(t, "testdata/version-5-logs.jsonl.zst", 637)
}

func replayReleasedLogs(t *testing.T, path string, expectedCount int) {
	if logCount := replayStoredLogs(t, path); logCount != expectedCount {
		t.Errorf("%s has %d logs, expected %d", path, logCount, expectedCount)
	}
}

// replayStoredLogs returns the number of logs in path.
func replayStoredLogs(t *testing.T, path string) int {
	file, err := os.Open(path)
	checkError(t, err)
	defer file.Close()
	reader, err := zstd.NewReader(file)
	checkError(t, err)
	defer reader.Close()
	logCount := 0
	for decoder := json.NewDecoder(reader); decoder.More(); logCount++ {
		var log storedLog
		checkError(t, decoder.Decode(&log))
		t.Run(log.Name, func(t *testing.T) {
			t.Parallel()
			replayStoredLog(t, &log, false)
			replayStoredLog(t, &log, true)
		})
	}
	return logCount
}

// replayStoredLog checks each of log.StateHashes. If restarts is set, it opens the ledger again after each.
func replayStoredLog(t *testing.T, log *storedLog, restarts bool) {
	config := log.newConfig(t)
	replica := log.openReplica(t, config)
	for i, entry := range log.Entries {
		index := uint64(i + 1)
		if writes := log.Writes[index]; writes != nil {
			checkError(t, replica.Flush())
			batch := config.State.NewBatch()
			for key, value := range writes {
				batch.Set(decodeHex(t, key), decodeHex(t, value))
			}
			checkError(t, batch.Commit())
			replica = log.openReplica(t, config)
		}
		checkError(t, replica.Apply(index, decodeHex(t, entry)))
		expected, hasHash := log.StateHashes[index]
		if !hasHash && i < len(log.Entries)-1 {
			continue
		}
		checkError(t, replica.Flush())
		if actual := hashState(t, config.State); actual != expected {
			t.Fatalf("the state after index %d has hash %s, expected %s (restarts: %t)", index, actual, expected, restarts)
		}
		if restarts {
			replica = log.openReplica(t, config)
		} else if !log.HasFakeSignatures {
			if err := audit.VerifyState(config.Manifest, log.Shard, config.State); err != nil {
				t.Fatalf("the state after index %d: %v", index, err)
			}
		}
	}
}

func (log *storedLog) newConfig(t *testing.T) ledger.Config {
	manifest, err := cluster.ParseManifest(log.Manifest)
	checkError(t, err)
	return ledger.Config{
		Manifest: manifest, Shard: log.Shard, State: memorydisk.New().State(), Observer: ledger.NoObserver{},
		Chains: map[api.Chain]chain.Chain{api.ChainSolana: solana.New(), api.ChainBase: evm.New(manifest.Base)},
	}
}

func (log *storedLog) openReplica(t *testing.T, config ledger.Config) *ledger.Ledger {
	config.CacheBudget = state.NewCacheBudget(64 << 20)
	replica, err := ledger.Open(config)
	checkError(t, err)
	if log.HasFakeSignatures {
		replica.AcceptFakeSignatures()
	}
	return replica
}

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	checkError(t, err)
	return data
}

// hashState returns the first four bytes of a hash of all keys and values. The metadata is among them, so it
// covers the hash chain of the verdicts too.
func hashState(t *testing.T, state disk.Reader) string {
	hasher := sha256.New()
	checkError(t, state.Scan(nil, nil, false, func(key, value []byte) bool {
		fmt.Fprintf(hasher, "%d %d %s%s", len(key), len(value), key, value)
		return true
	}))
	return hex.EncodeToString(hasher.Sum(nil)[:4])
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
