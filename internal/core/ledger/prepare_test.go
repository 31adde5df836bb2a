package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var errUnreadable = errors.New("the key is unreadable")

// gatedState fails the reads for which isUnreadable, if it is set, returns true.
type gatedState struct {
	disk.State
	isUnreadable func(key []byte) bool
}

func (s *gatedState) Get(key []byte) ([]byte, bool, error) {
	if s.isUnreadable != nil && s.isUnreadable(key) {
		return nil, false, errUnreadable
	}
	return s.State.Get(key)
}

func (s *gatedState) runWithoutReads(run func()) {
	s.isUnreadable = func([]byte) bool { return true }
	run()
	s.isUnreadable = nil
}

// openColdCopy returns a replica that has applied and flushed the entries of f, and has empty caches.
func (f *fixture) openColdCopy() (*Ledger, *gatedState) {
	gated := &gatedState{State: memorydisk.New().State()}
	l := openLedger(gated, NoObserver{}, 0)
	for i, entry := range f.entries {
		f.check(l.Apply(uint64(i+1), entry))
	}
	f.check(l.Flush())
	return openLedger(gated, NoObserver{}, 0), gated
}

func prepareEntry(l *Ledger, index int, entry []byte) *PreparedEntry {
	prepared := l.NewEntry(uint64(index), entry)
	PrepareParts(prepared.Decode())
	return prepared
}

// precheckLikeLeader takes request through the stages of a coordinator.
func (f *fixture) precheckLikeLeader(request *logformat.Request) Outcome {
	prepared := &PreparedRequest{Request: request}
	f.preparer.PrepareRequests(prepared)
	if read := f.NewDiskRead(prepared, f.now); read != nil {
		read()
	}
	outcome, _, err := f.PrecheckPrepared(prepared, f.now)
	return must(outcome, err)
}

// checkStalePreparation replays the entries of f on a replica with a tiny cache, which flushes at random. Each part
// of an entry is prepared at a random earlier index, or never.
func (f *fixture) checkStalePreparation(random *rand.Rand) {
	l := openLedger(memorydisk.New().State(), NoObserver{}, 1+random.IntN(3))
	maxLead, flushInterval := pick(random, 2, 8, 64), pick(random, 1, 2, 8)
	var entries []*PreparedEntry
	var parts []Part
	for i := range f.entries {
		for end := min(len(f.entries), i+1+random.IntN(maxLead)); len(entries) < end; {
			if entries = append(entries, l.NewEntry(uint64(len(entries)+1), f.entries[len(entries)])); random.IntN(8) > 0 {
				parts = append(parts, entries[len(entries)-1].Decode()...)
			}
		}
		parts = slices.DeleteFunc(parts, func(part Part) bool {
			isPrepared := random.IntN(2) == 0
			if isPrepared {
				PrepareParts([]Part{part})
			}
			return isPrepared || part.entry == entries[i]
		})
		if f.check(l.ApplyPrepared(entries[i])); random.IntN(flushInterval) == 0 {
			f.check(l.Flush())
			l.TrimCaches()
		}
	}
	expectEqual(f.t, "head after stale preparations", l.GetHead(), f.GetHead())
	expectEqual(f.t, "state after stale preparations", dumpState(l), dumpState(f.Ledger))
}

func TestStalePreparationGivesTheSameHeads(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		s := newSimulation(t, seed)
		s.run(150)
		for range 8 {
			s.checkStalePreparation(s.random)
		}
	}
}

func TestConcurrentPreparationGivesTheSameHeads(t *testing.T) {
	const lead = 8
	s := newSimulation(t, 1)
	s.run(400)
	l := openLedger(memorydisk.New().State(), NoObserver{}, 2)
	entries, workers := make([]*PreparedEntry, len(s.entries)), make([]sync.WaitGroup, len(s.entries))
	for i := range len(entries) + lead {
		if i < len(entries) {
			entries[i] = l.NewEntry(uint64(i+1), s.entries[i])
			workers[i].Go(func() { PrepareParts(entries[i].Decode()) })
		}
		if i >= lead {
			workers[i-lead].Wait()
			if s.check(l.ApplyPrepared(entries[i-lead])); i%3 == 0 {
				s.check(l.Flush())
			}
		}
	}
	expectEqual(t, "head", l.GetHead(), s.GetHead())
}

func TestEditAfterAPreparationChangesTheLimits(t *testing.T) {
	f := newFixture(t)
	lagging, _ := f.openColdCopy()
	f.editWallet(func(p *api.WalletPolicy) { p.MaxFeeLamports = new(uint64(1)) })
	f.expect(f.reserve("a", 1), "fee_limit_exceeded")
	last := len(f.entries)
	prepared := prepareEntry(lagging, last, f.entries[last-1])
	f.check(lagging.Apply(uint64(last-1), f.entries[last-2]))
	f.check(lagging.ApplyPrepared(prepared))
	expectEqual(t, "head", lagging.GetHead(), f.GetHead())
}

func TestPreparedPaymentsNeedNoReadOfTheDisk(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) {
		p.Payees, p.PayeeDailyCap = newBenchmarkPolicy(40).Payees, new(api.Amount(3))
	})
	for payee := range 40 {
		f.finish(f.put(agent1, fmt.Sprint("old-", payee), f.newPayment("w", fmt.Sprint("old-", payee), payee, 1)))
	}
	f.finish(f.put(agent1, "foreign", f.newPayment("w", "another memo", 0, 1)))
	f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")

	for name, call := range map[string]func(){
		"a payee with a stored total": func() { f.finish(f.put(agent1, "new", f.newPayment("w", "new", 39, 1))) },
		"a retry":                     func() { f.expect(f.reserve("old-0", 1), "signed") },
		"a retry of a refusal":        func() { f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded") },
		"a conflict":                  func() { f.expect(f.reserve("old-0", 2), "request_id_conflict") },
		"a copied memo":               func() { f.expect(f.put(agent1, "a", f.newPayment("w", "old-0", 0, 1)), "duplicate_transaction") },
		"a copied payload":            func() { f.expect(f.put(agent1, "b", f.newPayment("w", "another memo", 0, 1)), "duplicate_transaction") },
		"a call that is not canonical": func() {
			f.finish(f.put(agent1, "c?not=canonical", f.newPayment("w", "c", 1, 1)))
		},
		"a missing wallet": func() {
			f.expect(f.call(agent1, "PUT", "/wallets/missing/payments/a", f.newPayment("w", "a", 0, 1)), "forbidden")
		},
	} {
		cold, gated := f.openColdCopy()
		call()
		for index := int(cold.GetHead().Index) + 1; index <= len(f.entries); index++ {
			prepared := prepareEntry(cold, index, f.entries[index-1])
			gated.runWithoutReads(func() {
				if err := cold.ApplyPrepared(prepared); err != nil {
					t.Fatalf("%s: %v", name, err)
				}
			})
		}
		expectEqual(t, "head after "+name, cold.GetHead(), f.GetHead())
	}
}

func TestPreparedPrechecksAndVerdictsNeedNoReadOfTheDisk(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("signed", 100))
	f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")
	for _, request := range []*logformat.Request{
		f.signPayment(agent1, "new", "new", 100), f.signPayment(agent1, "signed", "signed", 100), f.signPayment(agent1, "refused", "refused", 501),
		f.signPayment(unauthorized, "signed", "signed", 100), f.signPayment(agent1, "signed", "signed", 99), f.signPayment(agent1, "signed", "another memo", 100),
	} {
		cold, gated := f.openColdCopy()
		prepared := &PreparedRequest{Request: request}
		cold.preparer.PrepareRequests(prepared)
		var read func()
		if gated.runWithoutReads(func() { read = cold.NewDiskRead(prepared, f.now) }); read != nil {
			read()
		}
		expectEqual(t, "the presence of a read for "+request.RequestID, read != nil, request.RequestID != "new")
		gated.runWithoutReads(func() {
			outcome, _, err := cold.PrecheckPrepared(prepared, f.now)
			expected, _, _ := f.Precheck(request, f.now)
			expectEqual(t, "outcome", must(outcome, err), expected)
			decode := func(commands []byte) []logformat.Command {
				return must(new(logformat.CommandDecoder).DecodeCommands(logformat.EncodeEntry(f.now, commands)))
			}
			expectEqual(t, "command", decode(cold.AppendPrepared(nil, new(logformat.PaymentEncoder), prepared)), decode(f.AppendRequest(nil, request)))
		})

		cold, gated = f.openColdCopy()
		key := &peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: request.RequestID}
		gated.runWithoutReads(func() { expectEqual(t, "HasVerdictInMemory", cold.HasVerdictInMemory(key), false) })
		prepared = cold.preparer.PrepareVerdict(key)
		gated.runWithoutReads(func() {
			leaf, _, err := cold.LookUpPreparedVerdict(prepared)
			expected, _, _ := f.LookUpVerdict(key)
			expectEqual(t, "leaf", must(leaf, err), expected)
		})
	}
}

func TestPreparedReadOfAPaymentNeedsNoReadOfTheDisk(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("stored", 100))
	for expected, request := range map[string]*logformat.Request{
		"signed": {Key: agent1.key, RequestID: "stored"}, "not_found": {Key: agent1.key, RequestID: "absent"}, "forbidden": {Key: unauthorized.key, RequestID: "stored"},
	} {
		request.Business, request.Wallet = "acme", "w"
		cold, gated := f.openColdCopy()
		prepared := &PreparedRequest{Request: request}
		var read func()
		gated.runWithoutReads(func() { read = cold.NewPaymentRead(prepared) })
		read()
		gated.runWithoutReads(func() {
			expectEqual(t, "the need for another read", cold.NewPaymentRead(prepared) != nil, false)
			outcome, err := cold.GetPreparedPayment(prepared, f.now)
			outcome.Problem, _ = errors.AsType[*api.Problem](err)
			f.expect(outcome, expected)
		})
	}
}

func TestUnflushedVerdictNeedsNoReadOfTheDisk(t *testing.T) {
	f := newFixture(t)
	cold, gated := f.openColdCopy()
	f.reserve("refused", 501)
	f.check(cold.Apply(uint64(len(f.entries)), f.entries[len(f.entries)-1]))
	gated.runWithoutReads(func() {
		key := &peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: "refused"}
		_, isFound, err := cold.LookUpVerdict(key)
		expectEqual(t, "the verdict is in memory", cold.HasVerdictInMemory(key) && must(isFound, err), true)
	})
}

func TestFailedReadInPreparationIsNeverNotFound(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("signed", 100))
	for _, prefix := range []byte{state.PrefixRequestID, state.PrefixEvent, state.PrefixWallet, state.PrefixWalletCounters, state.PrefixBusinessCounters} {
		for _, isPermanent := range []bool{false, true} {
			cold, gated := f.openColdCopy()
			f.expect(f.reserve("signed", 100), "signed")
			gated.isUnreadable = func(key []byte) bool { return key[0] == prefix }
			prepared := prepareEntry(cold, len(f.entries), f.entries[len(f.entries)-1])
			if isPermanent {
				expectEqual(t, "ApplyPrepared reports the read", errors.Is(cold.ApplyPrepared(prepared), errUnreadable), true)
				continue
			}
			gated.isUnreadable = nil
			f.check(cold.ApplyPrepared(prepared))
			expectEqual(t, "head", cold.GetHead(), f.GetHead())
		}
	}
}

func TestPreparationOfAnotherLedgerIsIgnored(t *testing.T) {
	f := newFixture(t)
	replaced, _ := f.openColdCopy()
	prepared := &PreparedRequest{Request: f.signPayment(agent1, "a", "a", 100)}
	replaced.preparer.PrepareRequests(prepared)
	f.finish(f.reserve("a", 100))
	outcome, _, err := f.PrecheckPrepared(prepared, f.now)
	f.expect(must(outcome, err), "signed")
}

func TestLeaderLooksUpARequestIDOnce(t *testing.T) {
	f := newFixture(t)
	leader, gated := f.openColdCopy()
	var lookupCount int
	gated.isUnreadable = func(key []byte) bool {
		if key[0] == state.PrefixRequestID {
			lookupCount++
		}
		return false
	}
	prepared := &PreparedRequest{Request: f.signPayment(agent1, "a", "a", 100)}
	leader.preparer.PrepareRequests(prepared)
	_, isDone, err := leader.PrecheckPrepared(prepared, f.now)
	expectEqual(t, "isDone", must(isDone, err), false)
	f.check(leader.Apply(leader.GetHead().Index+1, logformat.EncodeEntry(f.now, leader.AppendPrepared(nil, new(logformat.PaymentEncoder), prepared))))
	expectEqual(t, "open payments and lookups", [2]int{len(leader.ListOpenPayments()), lookupCount}, [2]int{1, 1})
}

func TestRecordNeedsTheSignatureThatThisNodeVerified(t *testing.T) {
	f := newFixture(t)
	p := f.reserve("a", 1).Open
	seal := newSeal(p)
	f.apply(logformat.AppendSeal(nil, seal))
	p.Evaluation.ValidSignature.Store(new(string(seal.R) + string(seal.R)))
	f.preparer.verifySignatures = func([]*state.RecordedSignature) {}
	f.apply(logformat.AppendRecord(nil, logformat.Record{Payment: p.ID, Signature: make([]byte, 32), OmitsR: true}))
	f.expect(f.getPayment("a"), "signing")
	f.apply(logformat.AppendRecord(nil, newRecord(seal)))
	f.expect(f.getPayment("a"), "signed")
}

func TestSupersededRefusalHasNoVerdict(t *testing.T) {
	f := newVersion3Fixture(t)
	f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")
	f.check(f.Flush())
	stale := &PreparedRequest{Request: f.signPayment(agent1, "refused", "refused", 501)}
	f.NewDiskRead(stale, f.now)()
	f.recoverWithUncommitted(1)
	f.expectUnknownOutcome(f.reserve("later", 1))
	restarted, _ := f.openColdCopy()
	for _, l := range []*Ledger{f.Ledger, restarted} {
		outcome, _, err := l.PrecheckPrepared(stale, f.now)
		f.expectUnknownOutcome(must(outcome, err))
		for _, requestID := range []string{"refused", "later"} {
			_, isFound, err := l.LookUpVerdict(&peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: requestID})
			expectEqual(t, "the presence of a verdict for "+requestID, must(isFound, err), false)
		}
	}
}

func TestPreviewSparesOnlyTheVerificationOfAValidRecord(t *testing.T) {
	f := newFixture(t)
	valid, invalid := newSeal(f.reserve("valid", 1).Open), newSeal(f.reserve("invalid", 1).Open)
	f.apply(logformat.AppendSealBlock(nil, logformat.SealBlock{valid, invalid}))
	records := logformat.RecordBlock{newRecord(valid), {Payment: invalid.Payment, Signature: make([]byte, 32), OmitsR: true}, {Payment: 99, Signature: make([]byte, 64)}}
	VerifyRecordPreviews([]RecordPreview{{f.preparer, records[1:]}, {f.preparer, records[:1]}})
	f.expect(f.getPayment("valid"), "signing")
	verifiedCount := 0
	f.preparer.verifySignatures = func(signatures []*state.RecordedSignature) {
		verifiedCount += len(signatures)
		verifyFakeSignatures(signatures)
	}
	f.apply(logformat.AppendRecordBlock(nil, records))
	expectEqual(t, "the verified records", verifiedCount, 1)
	f.expect(f.getPayment("valid"), "signed")
	f.expect(f.getPayment("invalid"), "signing")
}
