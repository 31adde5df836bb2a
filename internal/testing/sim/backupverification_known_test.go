package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// recordCounter counts the records that its Reader returns.
type recordCounter struct {
	disk.Reader
	count int
}

func (r *recordCounter) Get(key []byte) ([]byte, bool, error) {
	r.count++
	return r.Reader.Get(key)
}

func (r *recordCounter) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(lower, upper, descending, func(key, value []byte) bool {
		r.count++
		return visit(key, value)
	})
}

// `backup --verify` calls audit.VerifyState for each shard.
func TestVerificationOfALaterBackupSkipsTheVerifiedPayments(t *testing.T) {
	const paymentCount = 50
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(paymentCount * paymentAmount)
		countReads := func() int {
			s.runFor(10 * time.Second) // The ledger is flushed.
			_, state, err := stoppedStore{s.nodes[0].storage}.OpenShard(0)
			counter := &recordCounter{Reader: must(state, err)}
			mustSucceed(audit.VerifyState(s.credentials.manifest, 0, counter))
			return counter.count
		}
		initialCount := countReads()
		for range paymentCount {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		countReads()
		var violation error
		if count := countReads() - initialCount; count >= paymentCount {
			violation = fmt.Errorf("%d verified payments cost %d reads again", paymentCount, count)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
