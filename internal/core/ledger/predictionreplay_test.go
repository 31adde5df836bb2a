package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// A predictingReplica predicts each entry of a log from several entries before it. Its history segments are evicted.
type predictingReplica struct {
	NoObserver
	ledger *Ledger
	// unapplied holds the preparations from the next entry on.
	unapplied []*PreparedEntry
	// predictions holds all results for each index.
	predictions map[uint64][][]Prediction
	// reserved holds the evaluations that the last applied entry has made for its own requests.
	reserved []*Evaluation
}

func (r *predictingReplica) HandlePayment(p *Payment) {
	if p.Phase == record.PhaseSigning && p.Record.RequestIndex == r.ledger.GetHead().Index && p.Record.Withdrawal == nil {
		r.reserved = append(r.reserved, p.Evaluation)
	}
}

// prepareNext returns r.unapplied with another entry.
func (r *predictingReplica) prepareNext(data []byte) []*PreparedEntry {
	entry := r.ledger.NewEntry(r.ledger.GetHead().Index+uint64(len(r.unapplied))+1, data)
	if len(r.unapplied) > 0 {
		entry.Follow(r.unapplied[len(r.unapplied)-1])
	}
	PrepareParts(entry.Decode())
	return append(slices.Clip(r.unapplied), entry)
}

// appendEntry first predicts a copy of data whose timestamp is later by offset, as an entry that is then replaced.
func (r *predictingReplica) appendEntry(data []byte, offset time.Duration) {
	if timestamp, hasTimestamp := logformat.ReadEntryTimestamp(data); hasTimestamp {
		commands := data[len(logformat.EncodeEntry(timestamp, nil)):]
		r.ledger.PredictReservations(r.prepareNext(logformat.EncodeEntry(timestamp+offset.Milliseconds(), commands)))
	}
	r.unapplied = r.prepareNext(data)
}

func (r *predictingReplica) predictUnapplied() {
	for i, entry := range r.unapplied {
		entry.ResetPredictions()
		if predictions, isPredictable := r.ledger.PredictReservations(r.unapplied[:i+1]); isPredictable {
			r.predictions[entry.point.index] = append(r.predictions[entry.point.index], predictions)
		}
	}
}

// comparePredictions returns the number of the last applied entry's reservations that were predicted without doubt.
func (r *predictingReplica) comparePredictions(t testing.TB) (count int) {
	for _, predictions := range r.predictions[r.ledger.GetHead().Index] {
		for _, actual := range r.reserved {
			position := 0
			for position < len(predictions) && predictions[position].Evaluation.Request.Signature != actual.Request.Signature {
				position++
			}
			if position == len(predictions) {
				t.Fatalf("index %d reserves %q, which was predicted not to be reserved", actual.Index, actual.Request.RequestID)
			}
			if predicted := &predictions[position]; !predicted.IsInDoubt {
				if count++; !reflect.DeepEqual(&predicted.Evaluation, actual) {
					t.Fatalf("the prediction is %+v, and the evaluation %+v", &predicted.Evaluation, actual)
				}
			}
		}
	}
	return count
}

// replayWithPredictions requires that predictions change no state and miss no reservation. It returns the sum of comparePredictions.
func (f *fixture) replayWithPredictions(random *rand.Rand) (count int) {
	r, evicting := &predictingReplica{predictions: map[uint64][][]Prediction{}}, newEvictingState()
	r.ledger = openLedger(evicting, r, 1+random.IntN(3))
	maxLead := pick(random, 1, 3, 8)
	for i, data := range f.entries {
		for end := min(len(f.entries), i+1+random.IntN(maxLead)); i+len(r.unapplied) < end; {
			r.appendEntry(f.entries[i+len(r.unapplied)], pick(random, time.Second, time.Minute, 4*time.Minute, 25*time.Hour))
		}
		r.predictUnapplied()
		entry := r.unapplied[0]
		if r.unapplied, r.reserved = r.unapplied[1:], nil; r.ledger.IsOutdated(entry, 0) {
			entry = prepareEntry(r.ledger, i+1, data)
		}
		must(evicting.repeatAfterLoads(func() error { return r.ledger.PinHistory(entry) }))
		f.check(r.ledger.ApplyPrepared(entry))
		if count += r.comparePredictions(f.t); len(r.unapplied) == 0 {
			f.check(r.ledger.Flush())
			evicting.evictAll()
		}
	}
	expectEqual(f.t, "head after predictions", r.ledger.GetHead(), f.GetHead())
	return count
}

func TestPredictionsOfRandomLogsChangeNoHeadAndMissNoReservation(t *testing.T) {
	slowtest.SkipIfShort(t)
	count := 0
	for seed := range uint64(4) {
		s := newSimulation(t, seed)
		s.run(400)
		for range 4 {
			count += s.replayWithPredictions(s.random)
		}
	}
	if count < 100 {
		t.Errorf("%d reservations were predicted, expected at least 100", count)
	}
}
