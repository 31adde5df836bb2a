package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

// Only a log without a report had the business and its payment.
func TestLostBusinessThatIsCreatedAfterTheConfirmationMustReconcile(t *testing.T) {
	for query, expected := range map[string]string{"": reconciliationRequired, "?new=false": reconciliationRequired, "?new=true": "signing"} {
		f := newEmptyFixture(t, 1)
		f.recoverShard(logformat.Recovery{})
		f.expect(f.submit(f.signConfirmation(platform)), "ok")
		f.expect(f.call(platform, "PUT", query, newBusinessPolicy()), "ok")
		f.createWallets(newWalletPolicy(), "w")
		f.expect(f.reserve("lost", 1), expected)
	}
}
