package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkUnindexedRecord seals a payment in entry version 2, completes another after each of gaps, and records the
// first a second later.
func checkUnindexedRecord(t *testing.T, gaps ...time.Duration) error {
	f := newFixture(t)
	f.mirror, f.meta.Version = nil, logformat.EntryVersion2
	applyInVersion2 := func(commands []byte) {
		entry := logformat.EncodeEntry(f.now, commands)
		entry[0] = byte(logformat.EntryVersion2)
		f.applyEntry(entry)
	}
	sealPayment := func(id string) logformat.Seal {
		applyInVersion2(f.AppendRequest(nil, f.signPayment(agent1, id, id, 1)))
		open := f.ListOpenPayments()
		seal := newSeal(open[slices.IndexFunc(open, func(p *Payment) bool { return p.Describe().RequestID == id })])
		applyInVersion2(logformat.AppendSeal(nil, seal))
		return seal
	}
	seal, bound := sealPayment("delayed"), record.ConvertTime(f.now+1)
	for index, gap := range gaps {
		f.now += gap.Milliseconds()
		applyInVersion2(logformat.AppendRecord(nil, newRecord(sealPayment(fmt.Sprint("later-", index)))))
	}
	f.now += 1000
	applyInVersion2(logformat.AppendRecord(nil, newRecord(seal)))
	lister := f.openLister(admin1.key)
	earlier, later := must(lister.ListPayments(api.PaymentFilter{Until: bound}, "", 99)), must(lister.ListPayments(api.PaymentFilter{Since: bound}, "", 99))
	expectEqual(t, "payments in both periods", len(earlier.Items)+len(later.Items), len(gaps)+1)
	if len(earlier.Items) != 1 {
		return fmt.Errorf("gaps %v: %d payments are before until, expected 1", gaps, len(earlier.Items))
	}
	return nil
}

func TestUntilFindsADelayedRecordOfAnEarlierEntryVersion(t *testing.T) {
	for _, gaps := range [][]time.Duration{{time.Minute}, {time.Millisecond, time.Hour, 5 * time.Second}, {time.Second, time.Hour, time.Second, time.Hour}} {
		if err := checkUnindexedRecord(t, gaps...); err != nil {
			t.Error(err)
		}
	}
}

func TestUntilFindsAnUnindexedRecordThatWasDelayedWithoutAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, checkUnindexedRecord(t, slices.Repeat([]time.Duration{5 * time.Second}, 12)...))
}
