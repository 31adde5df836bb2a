package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestOnlyAFailureHasAFailureVerdict(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("signed", 1)), "signed")
	f.expect(f.reserve("earlier", 501), "per_payment_limit_exceeded")
	f.sealPayment("discarded", 1)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("lost", 1))
	f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")
	f.sealPayment("sealed", 1)
	for requestID, expected := range map[string]bool{"earlier": true, "discarded": true, "lost": true, "signed": false, "refused": false, "sealed": false, "unused": false} {
		key := &peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: requestID, IsFailure: true}
		leaf, found, err := f.LookUpVerdict(key)
		f.check(err)
		_, isFoundPrepared, err := f.LookUpPreparedVerdict(f.preparer.PrepareVerdict(key))
		f.check(err)
		isLeaf := leaf == api.HashFailureLeaf("acme", &api.Payment{Wallet: "w", RequestID: requestID})
		expectEqual(t, "verdicts of "+requestID, [2]bool{found && isLeaf, isFoundPrepared}, [2]bool{expected, expected})
	}
}
