package ledger

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Only a log without a report had the business and its payment.
func TestLostBusinessThatIsCreatedAfterTheConfirmationMustReconcile(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.recoverShard(logformat.Recovery{})
	f.expect(f.submit(f.signConfirmation(platform)), "ok")
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.createWallets(newWalletPolicy(), "w")
	var violation error
	if summarize(f.reserve("lost", 1)) == "signing" {
		violation = errors.New("the lost request ID is signed again")
	}
	knownbug.ExpectFailure(t, violation)
}
