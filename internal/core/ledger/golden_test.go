package ledger

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"flag"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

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

var updatesGolden = flag.Bool("update", false, "record testdata/log.hex and testdata/state.hex again, for a new format version")

const goldenLogFile, goldenStateFile = "testdata/log.hex", "testdata/state.hex"

// recordGoldenLog uses every command, key prefix and optional field.
func recordGoldenLog(t *testing.T) {
	f := newFixture(t)
	f.apply(f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{0b111}))
	f.apply(logformat.AppendCheckpoint(f.signKeyMessage(1, 1, logformat.KeyRepair, []byte{5, 1, 2, 3}), logformat.Checkpoint{}))
	f.editBusiness(func(p *api.BusinessPolicy) {
		p.DailyCap, p.PayeeLists = new(api.Dollar), map[string][]api.Address{"base": {{Chain: api.ChainBase}}, "vendors": {}}
		for i := range 33 {
			p.PayeeLists["vendors"] = append(p.PayeeLists["vendors"], newPayee(i))
		}
	})
	f.editWallet(func(p *api.WalletPolicy) {
		p.PayeeLists, p.AgentExpiry = []string{"vendors"}, map[api.Key]time.Time{agent2.key: record.ConvertTime(2 * startTime)}
		p.PayeeDailyCap, p.MonthlyCap, p.Rolling24HourCap = new(api.Amount(900)), new(api.Amount(3000)), new(api.Amount(2000))
		p.PaymentsPerMinute, p.ApprovalTimeoutSeconds, p.MaxAuthorizationSeconds = new(uint32(90)), new(uint32(3600)), new(uint32(60))
		p.MaxFeeLamports, p.MaxFeeWei = new(uint64(5000)), new(uint64(7))
	})
	for payee, id := range listIDs("p", 33) {
		f.finish(f.put(agent1, id, f.newPayment("w", id, payee, 1)))
	}
	f.reserve("approved", 300)
	f.decide(approver1, "approved", api.DecisionApprove)
	f.advance(time.Minute)
	f.finish(f.put(agent2, "approved", f.newPayment("w", "renewed", 0, 300)))
	f.reserve("rejected", 300)
	f.decide(approver1, "rejected", api.DecisionReject)
	f.reserve("over-limit", 501)
	f.put(agent1, "invalid", api.PaymentRequest{Intent: f.newPayment("w", "", 0, 1).Intent, Transaction: []byte{1}})
	aborted, failed, sealed := newSeal(f.reserve("aborted", 1).Open), newSeal(f.reserve("failed", 1).Open), newSeal(f.reserve("sealed", 1).Open)
	f.apply(logformat.AppendAbort(nil, signAbort(aborted, 2, "denied")))
	f.apply(logformat.AppendFailure(logformat.AppendSeal(logformat.AppendSeal(nil, sealed), failed), newFailure(failed, 1)))
	f.reserve("signing", 1)
	f.reserve("pending", 300)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	f.call(admin2, "PUT", "/wallets/w/policy", f.editWallet(func(*api.WalletPolicy) {}).Pending.WalletPolicy)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "proposed"))
	f.apply(f.signFreezeAll(1, 1, 9))
	var log strings.Builder
	for _, entry := range f.entries {
		log.WriteString(hex.EncodeToString(entry) + "\n")
	}
	f.check(errors.Join(
		os.WriteFile(goldenLogFile, []byte(log.String()), 0o644),
		os.WriteFile(goldenStateFile, []byte(strings.Join(dumpState(f.Ledger), "\n")+"\n"), 0o644)))
}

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
	if *updatesGolden {
		recordGoldenLog(t)
	}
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
