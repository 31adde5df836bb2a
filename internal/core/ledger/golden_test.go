package ledger

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// The log uses every command, key prefix and optional field of entry version 1. Never change either file.
const goldenLogFile, goldenStateFile = "testdata/log.hex", "testdata/state.hex"

func readLines(path string) []string {
	return strings.Split(strings.TrimSuffix(string(must(os.ReadFile(path))), "\n"), "\n")
}

func replayGoldenLog(t testing.TB) *fixture {
	f := newEmptyFixture(t, 1)
	for _, line := range readLines(goldenLogFile) {
		f.applyEntry(must(hex.DecodeString(line)))
	}
	f.now = f.GetHead().Time
	return f
}

// If this test fails, existing logs would replay to another state or hash than their replicas have.
func TestGoldenLogGivesGoldenState(t *testing.T) {
	actual, expected := dumpState(replayGoldenLog(t).Ledger), readLines(goldenStateFile)
	for i := range min(len(actual), len(expected)) {
		expectEqual(t, "stored key and value", actual[i], expected[i])
	}
	expectEqual(t, "key count", len(actual), len(expected))
}

// Each file of the archive is a log that the last release with entry version 2 wrote, one entry a line. Its
// last line is the hash of the state that this release reached. Never change or replace the archive.
func TestVersion2LogsGiveTheirStates(t *testing.T) {
	archive := must(zip.OpenReader("testdata/version-2-logs.zip"))
	defer archive.Close()
	for _, file := range archive.File {
		t.Run(file.Name, func(t *testing.T) {
			f, expectedHash := replayVersion2Log(t, archive, file.Name)
			stateHash := sha256.Sum256([]byte(strings.Join(dumpState(f.Ledger), "\n")))
			expectEqual(t, "state hash", hex.EncodeToString(stateHash[:]), expectedHash)
		})
	}
}

func replayVersion2Log(t *testing.T, archive fs.FS, name string) (_ *fixture, stateHash string) {
	t.Helper()
	f, lines := newEmptyFixture(t, 1), strings.Split(strings.TrimSpace(string(must(fs.ReadFile(archive, name)))), "\n")
	f.mirror, f.store.Chains = nil, map[api.Chain]chain.Chain{api.ChainSolana: solana.New(), api.ChainBase: evm.New(testManifest.Base)}
	for _, line := range lines[:len(lines)-1] {
		f.applyEntry(must(hex.DecodeString(line)))
	}
	return f, lines[len(lines)-1]
}

func TestEventsCanBeAuditedWithoutALedger(t *testing.T) {
	clusterID, callCount := testManifest.ComputeClusterID(), 0
	head := record.StartEventChain(clusterID, "acme")
	for _, line := range readLines(goldenStateFile) {
		if line[0] != state.PrefixEvent {
			continue
		}
		data := must(hex.DecodeString(strings.Fields(line)[2]))
		head = record.ExtendEventChain(head, data)
		var calls []logformat.SignedCall
		if event := must(record.DecodeEvent(data)); event.Payment != nil {
			calls = append(event.Payment.Approvals, event.Payment.Veto...)
		} else {
			calls = event.Change.Calls
		}
		for _, call := range calls {
			callCount++
			if !zip215.Verify(call.Key, must(call.Parse()).AppendSigningText(nil, clusterID), call.Signature) {
				t.Errorf("the stored call to %s does not verify", call.Target)
			}
		}
	}
	expectEqual(t, "signed calls", callCount, 10)
	expectEqual(t, "head", head, replayGoldenLog(t).store.LoadBusiness("acme").EventHead)
}

func TestUnknownVersionsStopTheLedger(t *testing.T) {
	f := newFixture(t)
	entry := logformat.EncodeEntry(f.now, nil)
	entry[0]++
	expectEqual(t, "Apply rejects a later entry", errors.Is(f.Apply(100, entry), codec.ErrUnknownVersion), true)
	diskState := memorydisk.New().State()
	batch := diskState.NewBatch()
	batch.Set([]byte{state.PrefixMetadata}, []byte{byte(logformat.CurrentEntryVersion) + 1})
	f.check(batch.Commit())
	_, err := Open(Config{Manifest: testManifest, State: diskState})
	expectEqual(t, "Open rejects a later state", errors.Is(err, codec.ErrUnknownVersion), true)
}

// FuzzApply checks that no entry panics, fails, or leaves a state that a restart does not restore.
func FuzzApply(f *testing.F) {
	baseDisk := memorydisk.New()
	base, lines := openLedger(baseDisk.State(), &recorder{}, 0), readLines(goldenLogFile)
	const unappliedCount = 9 // This leaves three payments signing, and their seals among the seeds.
	for i, line := range lines {
		entry := must(hex.DecodeString(line))
		if f.Add(entry[7:], uint16(0)); i < len(lines)-unappliedCount {
			must(0, base.Apply(uint64(i+1), entry))
		}
	}
	must(0, base.Flush())
	f.Fuzz(func(t *testing.T, commands []byte, delaySeconds uint16) {
		state := baseDisk.Clone().State()
		l := openLedger(state, &recorder{outcomes: make(map[[64]byte]Outcome)}, 1)
		now := l.GetHead().Time + 1000*int64(delaySeconds)
		must(0, errors.Join(l.Apply(1000, logformat.EncodeEntry(now, commands)), l.Flush()))
		reopened := openLedger(state, &recorder{}, 1)
		expectEqual(t, "wallet", must(reopened.GetWallet(admin1.key, "acme", "w", now)), must(l.GetWallet(admin1.key, "acme", "w", now)))
		expectEqual(t, "open payment count", reopened.index.byID.Len(), l.index.byID.Len())
		for _, p := range l.ListOpenPayments() {
			expectEqual(t, "digest", reopened.GetOpenPayment(p.ID).Evaluation.Digest, p.Evaluation.Digest)
		}
		lister := must(reopened.OpenLister(admin1.key, "acme", now))
		must(0, errors.Join(getError(lister.ListEvents(40, 100)), lister.Close()))
	})
}

func FuzzDecodeEvent(f *testing.F) {
	for _, line := range readLines(goldenStateFile) {
		if line[0] == state.PrefixEvent {
			f.Add(must(hex.DecodeString(strings.Fields(line)[2])))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		event, err := record.DecodeEvent(data)
		if err != nil {
			return
		}
		if event.Change != nil {
			_, _ = event.Change.Describe(event.Time)
		}
		encoded := event.Append(nil)
		expectEqual(t, "second encoding", must(record.DecodeEvent(encoded)).Append(nil), encoded)
	})
}
