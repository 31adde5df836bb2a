package ledger

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// readEventsAfter reads pages of one event, and returns the events and the last cursor.
func (f *fixture) readEventsAfter(cursor uint64) (events []api.Event, next uint64) {
	lister := f.openLister(admin1.key)
	for range 100 {
		page := must(lister.ListEvents(cursor, 1))
		events, cursor = append(events, page.Items...), must(strconv.ParseUint(page.NextCursor, 10, 64))
	}
	return events, cursor
}

// followRecoveries returns the cursor of a consumer of several ledgers, each of which continues the same backup and is then lost.
func followRecoveries(t *testing.T, prepareBackup func(*fixture)) (cursor uint64) {
	t.Helper()
	for recoveryCount, editCount := range []int{5, 3, 1} {
		f := newFixture(t)
		prepareBackup(f)
		survivingCount := f.GetAuditHead("acme").Count
		if recoveryCount == 0 {
			_, cursor = f.readEventsAfter(0)
		} else {
			f.applyApprovedFreeze(2, 2, f.ChooseFreezeNonce(2, time.UnixMilli(f.now).Add(time.Duration(recoveryCount)*time.Second)))
		}
		for range editCount {
			f.expect(f.editWallet(func(*api.WalletPolicy) {}), "ok")
		}
		expectedCount := editCount
		if recoveryCount > 0 {
			f.expectCursorConflict(cursor)
			cursor, expectedCount = 0, int(survivingCount)+1+editCount
		}
		var events []api.Event
		events, cursor = f.readEventsAfter(cursor)
		expectEqual(t, "events after the cursor", len(events), expectedCount)
		firstPage := must(f.openLister(admin1.key).ListEvents(0, 1))
		expectEqual(t, "last sequence of the first page", firstPage.LastSequence, cursor)
		expectEqual(t, "sequence offset", firstPage.SequenceOffset, firstPage.Items[0].Sequence-1)
	}
	return cursor
}

func TestLargestNonceDoesNotStopLaterJumps(t *testing.T) {
	followRecoveries(t, func(f *fixture) { f.applyApprovedFreeze(1, 1, math.MaxUint64) })

	f := newFixture(t)
	for operator := range cluster.AllOperators.All() {
		f.applyApprovedFreeze(operator, operator, math.MaxUint64)
	}
	_, cursor := f.readEventsAfter(0)
	expectEqual(t, "10^15 more events fit a float64", cursor+1e15 < 1<<53, true)
}

func TestCursorOfLostEventsSkipsNoEventAfterRecovery(t *testing.T) {
	cursor := followRecoveries(t, func(*fixture) {})

	// The business itself was lost, and is created again.
	f := newEmptyFixture(t, 1)
	f.applyApprovedFreeze(1, 1, f.ChooseFreezeNonce(1, time.UnixMilli(f.now).Add(time.Minute)))
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.expectCursorConflict(cursor)
	events, _ := f.readEventsAfter(0)
	expectEqual(t, "events of the new business", len(events), 1)
}

func TestSequenceNumbersIncreaseWithAnyFreezeNonce(t *testing.T) {
	f := newFixture(t)
	for _, nonce := range []uint64{5000, minSequenceOffset, minSequenceOffset + 1, minSequenceOffset + 2, math.MaxUint64 - 1, math.MaxUint64} {
		f.applyApprovedFreeze(2, 2, nonce)
		events, cursor := f.readEventsAfter(0)
		expectEqual(t, "event count", uint64(len(events)), f.GetAuditHead("acme").Count)
		expectEqual(t, "cursor is the count", cursor == uint64(len(events)), nonce < minSequenceOffset)
		expectEqual(t, "cursor fits a float64", cursor < 1<<53, true)
	}
}

func TestRenumberingNeedsItsOwnSignatureAndFreezesNothing(t *testing.T) {
	f := newFixture(t)
	renumbering := logformat.Renumbering{Operator: 2, Nonce: minSequenceOffset}
	for i, statement := range [][]byte{(*logformat.FreezeAll)(&renumbering).AppendStatement(nil, f.store.ClusterID, 0), renumbering.AppendStatement(nil, f.store.ClusterID, 0)} {
		renumbering.Signature = [64]byte(ed25519.Sign(newOperator(2).private, statement))
		f.apply(f.appendApproval(logformat.AppendRenumbering(nil, renumbering)))
		f.expect(f.finish(f.reserve(fmt.Sprint("payment-", i), 1)), "signed")
		_, err := f.openLister(admin1.key).ListEvents(1000, 1)
		expectEqual(t, "a dropped log's cursor is a conflict", err != nil, i == 1)
	}
}

func TestCursorAfterALostLargeNonceIsAConflict(t *testing.T) {
	lost, recovered := newFixture(t), newFixture(t)
	lost.applyApprovedFreeze(1, 1, math.MaxUint64)
	_, cursor := lost.readEventsAfter(0)
	recovered.applyApprovedFreeze(2, 2, recovered.ChooseFreezeNonce(2, time.UnixMilli(recovered.now)))
	recovered.expectCursorConflict(cursor)
}

func (f *fixture) expectCursorConflict(cursor uint64) {
	f.t.Helper()
	_, err := f.openLister(admin1.key).ListEvents(cursor, 1)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if !isProblem || problem.Code != api.ProblemVersionConflict || !strings.Contains(problem.Detail, "after=0,") {
		f.t.Errorf("ListEvents(%d) = %v, expected a conflict that names after=0", cursor, err)
	}
}

func TestEveryCursorFromBeforeARecoveryIsAConflict(t *testing.T) {
	f := newFixture(t)
	var earlier []api.Event
	for i := range 3 {
		f.reserve(fmt.Sprint("refused-", i), 1_000_000)
		events, _ := f.readEventsAfter(0)
		for position, event := range events {
			later, _ := f.readEventsAfter(event.Sequence)
			expectEqual(t, "later events", len(later), len(events)-position-1)
		}
		earlier = append(earlier, events...)
		f.recoverShard(logformat.Recovery{LossTime: uint64(f.now)})
		for _, event := range earlier {
			f.expectCursorConflict(event.Sequence)
			f.expectCursorConflict(event.Sequence + 100)
		}
		// This cursor is from a recovery that the log does not have.
		f.expectCursorConflict(f.meta.SequenceOffset - 1000)
	}
}

func TestEachRecoveryFreezeShowsItsLossTime(t *testing.T) {
	f := newFixture(t)
	for _, lossTime := range []uint64{2000, 1000, 3000} {
		f.recoverShard(logformat.Recovery{LossTime: lossTime})
	}
	var lossTimes []int64
	events, _ := f.readEventsAfter(0)
	for _, event := range events {
		if event.Change != nil && !event.Change.LostSince.IsZero() {
			lossTimes = append(lossTimes, event.Change.LostSince.UnixMilli())
		}
	}
	expectEqual(t, "lost_since", fmt.Sprint(lossTimes), "[2000 1000 3000]")
}

func TestOnlySurvivingEventsRepeatAfterARecovery(t *testing.T) {
	encodeEvents := func(f *fixture) (encoded []string) {
		events, _ := f.readEventsAfter(0)
		for _, event := range events {
			encoded = append(encoded, encodeDeduplicationKey(event))
		}
		return encoded
	}
	lost, recovered := newFixture(t), newFixture(t)
	surviving := encodeEvents(recovered)
	lost.expect(lost.finish(lost.reserve("order", 1)), "signed")
	lost.expect(lost.call(admin1, "POST", "/freeze", nil), "ok")
	handled := slices.Concat(surviving, encodeEvents(lost)[len(surviving):])

	recovered.recoverShard(logformat.Recovery{})
	recovered.reconcileAndUnfreeze()
	recovered.expect(recovered.finish(recovered.reserve("order", 1)), "signed")
	for index, event := range encodeEvents(recovered) {
		expectEqual(t, "is skipped: "+event, slices.Contains(handled, event), index < len(surviving))
	}
}

func TestSignatureThatIsRecordedAgainAfterARecoveryIsSkipped(t *testing.T) {
	var keys []string
	for _, isRecovered := range []bool{false, true} {
		f := newFixture(t)
		seal := newSeal(f.expect(f.reserve("order", 1), "signing").Open)
		f.apply(logformat.AppendSeal(nil, seal))
		if isRecovered {
			f.recoverShard(logformat.Recovery{CommittedSeals: listSealIDs(seal)})
		}
		f.apply(logformat.AppendRecord(nil, newRecord(seal)))
		events, _ := f.readEventsAfter(0)
		last := events[len(events)-1]
		expectEqual(t, "status", last.Payment.Status, api.StatusSigned)
		keys = append(keys, encodeDeduplicationKey(last))
	}
	expectEqual(t, "deduplication key after the recovery", keys[1], keys[0])
}

// encodeDeduplicationKey returns the part of event that docs/api.md tells consumers to compare after a recovery.
func encodeDeduplicationKey(event api.Event) string {
	if event.Payment != nil {
		return string(must(json.Marshal(event.Payment)))
	}
	event.Sequence = 0
	return string(must(json.Marshal(event)))
}
