package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/wire"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestDelayedVoteFromAFastClockDoesNotLiftARenewedFreeze(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.timestamp += time.Minute.Milliseconds()
	delayedVote := f.signUnfreeze(admin1, "/freeze")
	f.timestamp -= time.Minute.Milliseconds()
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	var violation error
	if f.submit(delayedVote).Problem == nil {
		violation = errors.New("a vote that was signed before the freeze lifted it")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestUntilFindsADelayedRecordOfAnEarlierEntryVersion(t *testing.T) {
	f := newFixture(t)
	f.mirror, f.version = nil, wire.EntryVersion2
	applyInVersion2 := func(commands []byte) {
		entry := wire.EncodeEntry(f.now, commands)
		entry[0] = byte(wire.EntryVersion2)
		f.applyEntry(entry)
	}
	applyInVersion2(f.AppendRequest(nil, f.signPayment(agent1, "a", "a", 1)))
	seal := newSeal(f.ListOpenPayments()[0])
	applyInVersion2(wire.AppendSeal(nil, seal))
	filter := api.PaymentFilter{Until: convertTime(f.now + 1)}
	f.now += time.Hour.Milliseconds()
	applyInVersion2(wire.AppendRecord(nil, newRecord(seal)))
	f.expect(f.getPayment("a"), "signed")
	var violation error
	if len(must(f.openLister(admin1.key).ListPayments(filter, "", 9)).Items) == 0 {
		violation = errors.New("the list omits a payment whose decided_at is before until")
	}
	knownbug.ExpectFailure(t, violation)
}
