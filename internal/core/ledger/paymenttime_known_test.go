package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestUntilFindsADelayedRecordOfEntryVersion2(t *testing.T) {
	f := newFixture(t)
	f.mirror, f.meta.Version, f.entryVersion = nil, logformat.EntryVersion2, logformat.EntryVersion2
	f.apply(f.AppendRequest(nil, f.signPayment(agent1, "delayed", "delayed", 1)))
	seal, sealedAt := newSeal(f.ListOpenPayments()[0]), f.now
	f.apply(logformat.AppendSeal(nil, seal))
	f.now += time.Minute.Milliseconds()
	f.recordSeals(seal)
	var violation error
	if len(must(f.openLister(admin1.key).ListPayments(api.PaymentFilter{Until: record.ConvertTime(sealedAt + 1)}, "", 9)).Items) == 0 {
		violation = errors.New("until omits a payment whose decided_at precedes it")
	}
	knownbug.ExpectFailure(t, violation)
}
