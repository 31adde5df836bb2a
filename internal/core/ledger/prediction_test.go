package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// prepareEntries prepares entries as the next ones of the log.
func (f *fixture) prepareEntries(entries ...[]byte) (prepared []*PreparedEntry) {
	for i, data := range entries {
		entry := f.NewEntry(f.GetHead().Index+uint64(i)+1, data)
		if i > 0 {
			entry.Follow(prepared[i-1])
		}
		PrepareParts(entry.Decode())
		prepared = append(prepared, entry)
	}
	return prepared
}

func (f *fixture) encodePayment(requestID string, amount api.Amount) []byte {
	return f.AppendRequest(nil, f.sign(agent1, "PUT", "/wallets/w/payments/"+requestID, f.newPayment("w", requestID, 0, amount)))
}

// summarizePrediction takes entries whose last one has one request.
func (f *fixture) summarizePrediction(entries []*PreparedEntry) string {
	switch predictions, isPredictable := f.PredictReservations(entries); {
	case !isPredictable || len(predictions) > 0 && predictions[0].IsInDoubt:
		return "doubt"
	case len(predictions) == 0:
		return "none"
	}
	return "reserved"
}

func (f *fixture) expectPrediction(expected string, commands ...[]byte) {
	f.t.Helper()
	entries := make([][]byte, len(commands))
	for i := range commands {
		entries[i] = logformat.EncodeEntry(f.now, commands[i])
	}
	expectEqual(f.t, "prediction", f.summarizePrediction(f.prepareEntries(entries...)), expected)
}

func newPredictingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.finish(f.reserve("first", 1))
	f.expectPrediction("reserved", f.encodePayment("a", 1))
	return f
}

func TestNoPredictionBeforeDigestsCoverRequests(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	entry := logformat.EncodeEntry(f.now, f.encodePayment("a", 1))
	expectEqual(t, "prediction of the first entry of a version", f.summarizePrediction(f.prepareEntries(entry)), "doubt")
	entry[0] = byte(logformat.EntryVersion5)
	expectEqual(t, "prediction under version 5", f.summarizePrediction(f.prepareEntries(entry)), "doubt")
}

func TestPredictionWaitsForACommandThatAffectsAllBusinesses(t *testing.T) {
	f := newPredictingFixture(t)
	f.expectPrediction("reserved", logformat.AppendCheckpoint(nil, logformat.Checkpoint{}), f.encodePayment("a", 1))
	f.expectPrediction("doubt", logformat.AppendFreezeAll(nil, logformat.FreezeAll{Operator: 1, Nonce: 1}), f.encodePayment("a", 1))
}

func TestRequestForAnExistingPaymentIsInDoubt(t *testing.T) {
	f := newPredictingFixture(t)
	f.reserve("a", 1)
	f.expectPrediction("doubt", f.encodePayment("a", 1))
	f.advance((SigningTimeout + 1) * time.Millisecond)
	f.expect(f.getPayment("a"), "approved")
	f.expectPrediction("doubt", f.encodePayment("a", 1))
}

func TestStalePreparationIsInDoubt(t *testing.T) {
	f := newPredictingFixture(t)
	prepared := f.prepareEntries(nil, logformat.EncodeEntry(f.now, f.encodePayment("a", 1)))
	f.expect(f.editWallet(func(*api.WalletPolicy) {}), "ok")
	expectEqual(t, "prediction", f.summarizePrediction(prepared[1:]), "doubt")
}

func TestOverflowingDemandIsInDoubt(t *testing.T) {
	f := newPredictingFixture(t)
	f.reserve("open", 2)
	f.expectPrediction("doubt", f.encodePayment("huge", math.MaxUint64-1), f.encodePayment("a", 1))
	f.expectPrediction("doubt", f.encodePayment("half", 1<<63), f.encodePayment("other-half", 1<<63), f.encodePayment("a", 1))
}

// drawUnappliedEntries returns entries with new requests, and with seals and aborts of the signing payments.
func (f *fixture) drawUnappliedEntries(random *rand.Rand) (entries [][]byte) {
	signing := slices.DeleteFunc(f.ListOpenPayments(), func(p *Payment) bool { return p.Phase != record.PhaseSigning })
	for range 1 + random.IntN(3) {
		var commands []byte
		for range 1 + random.IntN(4) {
			if len(signing) > 0 && random.IntN(2) == 0 {
				p := signing[0]
				if signing = signing[1:]; random.IntN(2) == 0 {
					commands = logformat.AppendSeal(commands, newSeal(p))
				} else {
					signature := logformat.SignObjection(testManifest, newOperator(1).private, p.Evaluation.Digest, "")
					commands = logformat.AppendAbort(commands, logformat.Abort{Payment: p.ID, Digest: p.Evaluation.Digest, Objector: 1, Signature: signature})
				}
				continue
			}
			walletID, requestID := []string{"w", "other"}[random.IntN(2)], fmt.Sprint("r", random.Uint64())
			body := f.newPayment(walletID, requestID, random.IntN(4), api.Amount(1+random.IntN(1+random.IntN(300))))
			commands = f.AppendRequest(commands, f.sign([]actor{agent1, agent2}[random.IntN(2)], "PUT", "/wallets/"+walletID+"/payments/"+requestID, body))
		}
		entries = append(entries, logformat.EncodeEntry(f.now+random.Int64N(40_000)-20_000, commands))
	}
	return entries
}

func TestPredictionsEqualTheAppliedReservations(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(40) {
		f, random := newEmptyFixture(t, seed), rand.New(rand.NewPCG(seed, 1))
		f.mirror = nil
		business, wallet, limit := newBusinessPolicy(), newWalletPolicy(), new(api.Amount(400))
		[]func(){
			func() { business.DailyCap = new(api.Amount(1200)) }, func() { wallet.PayeeDailyCap = limit }, func() { wallet.Rolling24HourCap = limit },
			func() { wallet.PaymentsPerMinute = new(uint32(4)) }, func() { wallet.DailyFeeCapLamports = new(uint64(30_000)) },
			func() { wallet.AgentLimits = map[api.Key]api.AgentLimits{agent1.key: {DailyCap: limit}} },
			func() {
				wallet.UnlistedPayees = &api.UnlistedPayees{PerPaymentLimit: 200, DailyCap: 200, RequiredApprovals: int(seed % 2)}
			},
		}[seed%7]()
		f.expect(f.call(platform, "PUT", "", business), "ok")
		f.createWallets(wallet, "w", "other")
		for range 20 {
			f.now += []int64{0, 1000, 1000, 60_000, 8 * time.Hour.Milliseconds()}[random.IntN(5)]
			f.checkPredictions(f.drawUnappliedEntries(random), counts)
		}
	}
	if min(counts["reserved"], counts["doubt"], counts["none"]) < 100 {
		t.Errorf("the predictions are %v, expected at least 100 of each kind", counts)
	}
}

// checkPredictions predicts the last of entries, applies all, and compares the results.
func (f *fixture) checkPredictions(entries [][]byte, counts map[string]int) {
	prepared, b := f.prepareEntries(entries...), f.store.LoadBusiness("acme")
	describeSums := func() string {
		return fmt.Sprint(b.Reserved, b.ReservedFees, f.store.LoadWallet(b, "w").Reservations, f.store.LoadWallet(b, "other").Reservations)
	}
	sums, requestCount := describeSums(), len(prepared[len(prepared)-1].payments)
	predictions, isPredictable := f.PredictReservations(prepared)
	expectEqual(f.t, "isPredictable", isPredictable, true)
	expectEqual(f.t, "the sums after a prediction", describeSums(), sums)
	counts["none"] += requestCount - len(predictions)
	for _, entry := range entries {
		f.applyEntry(entry)
	}
	reserved := map[string]*Evaluation{}
	for _, p := range f.ListOpenPayments() {
		if p.Phase == record.PhaseSigning && p.Evaluation.Index == f.GetHead().Index {
			reserved[p.Record.RequestID] = p.Evaluation
		}
	}
	for i := range predictions {
		predicted := &predictions[i].Evaluation
		actual := reserved[predicted.Request.RequestID]
		if delete(reserved, predicted.Request.RequestID); predictions[i].IsInDoubt {
			counts["doubt"]++
		} else if counts["reserved"]++; !reflect.DeepEqual(predicted, actual) {
			f.t.Fatalf("the prediction is %+v, and the evaluation %+v", predicted, actual)
		}
	}
	expectEqual(f.t, "the number of reservations that were predicted not to be made", len(reserved), 0)
}

func TestSealOfEntryVersion5CompletesAfterAnUpgradeAndARestart(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	signing, sealed := newSeal(f.reserve("signing", 1).Open), newSeal(f.reserve("sealed", 1).Open)
	f.apply(logformat.AppendSeal(nil, sealed))
	f.entryVersion = 0
	later := f.reserve("later", 1).Open
	expectEqual(t, "CoversRequest", later.Evaluation.CoversRequest(), true)
	f.check(f.Flush())
	f.Ledger = openLedger(f.state, &f.recorder, 0)
	expectEqual(t, "the digest of the stored seal", f.GetOpenPayment(sealed.Payment).Seal.Digest, sealed.Digest)
	f.apply(logformat.AppendSeal(logformat.AppendSeal(nil, signing), newSeal(later)))
	shown := f.GetOpenPayment(later.ID).DescribeSigned(nil).ApprovalDigest
	for _, seal := range []logformat.Seal{signing, sealed, newSeal(later)} {
		f.apply(logformat.AppendRecord(nil, newRecord(seal)))
	}
	f.expect(f.getPayment("signing"), "signed")
	f.expect(f.getPayment("sealed"), "signed")
	expectEqual(t, "approval_digest of the final record", f.expect(f.getPayment("later"), "signed").Payment.ApprovalDigest, shown)
}

func TestRequestAfterAnUnappliedApprovalIsInDoubt(t *testing.T) {
	f := newPredictingFixture(t)
	pending := f.encodePayment("a", 300)
	intent := f.newPayment("w", "a", 0, 300).Intent
	approval := f.AppendRequest(nil, f.sign(approver1, "POST", "/wallets/w/payments/a/approvals", api.DecisionRequest{Intent: intent, Decision: api.DecisionApprove}))
	f.expectPrediction("none", pending)
	f.expectPrediction("doubt", pending, approval, f.encodePayment("a", 300))
	f.expectPrediction("reserved", pending, approval, f.encodePayment("b", 1))
}

func TestEntryIsPredictedOnce(t *testing.T) {
	f := newPredictingFixture(t)
	entries := f.prepareEntries(logformat.EncodeEntry(f.now, f.encodePayment("a", 1)))
	first, _ := f.PredictReservations(entries)
	second, _ := f.PredictReservations(entries)
	entries[0].ResetPredictions()
	third, _ := f.PredictReservations(entries)
	expectEqual(t, "the results are the same, before and after a reset", []bool{&first[0] == &second[0], &first[0] == &third[0]}, []bool{true, false})
}
