package ledger

import (
	"crypto/sha256"
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestListedBytesAreNotSignedUnderAnotherRequestID(t *testing.T) {
	f, hashed := newFixture(t), newLostPayment("hashed", 1)
	hashed.PayloadHash = sha256.Sum256(f.newPayment("w", "memo", 0, 1).Transaction)
	f.expect(f.finish(f.reserve("rival", 2)), "signed")
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(hashed, newLostPayment("unhashed", 1), newLostPayment("rival", 1))
	for _, test := range []struct{ requestID, memo string }{{"copy-1", "memo"}, {"memo", "memo"}, {"copy-2", "unhashed"}, {"copy-3", "rival"}} {
		f.expect(f.put(agent1, test.requestID, f.newPayment("w", test.memo, 0, 1)), "duplicate_transaction")
	}
	f.expectBudget(5, 0)
	f.expect(f.put(agent1, "other-bytes", f.newPayment("w", "hashed", 0, 1)), "signing")
}

func TestDroppedBytesAreNotSignedUnderAnotherRequestID(t *testing.T) {
	dropped, kept := newFixture(t), newFixture(t)
	body := dropped.newPayment("w", "memo", 0, 1)
	dropped.expect(dropped.finish(dropped.put(agent1, "order", body)), "signed")
	kept.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{must(dropped.ListSealedPayments(0, math.MaxInt))[0].MakeDroppedSeal()}})
	kept.reconcileAndUnfreeze()
	kept.expect(kept.put(agent1, "copy", body), "duplicate_transaction")
}

// Neither a hash nor the memo links the bytes to the line.
func TestUnidentifiedLostBytesCountUnderEachRequestID(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("order", 10))
	f.expectUnknownOutcome(f.put(agent1, "order", f.newPayment("w", "memo", 0, 10)))
	f.expect(f.finish(f.put(agent1, "copy", f.newPayment("w", "memo", 0, 10))), "signed")
	f.expectBudget(20, 0)
}

func TestListedAuthorizationIsFoundByItsNonce(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	body, line := newBody(2*time.Minute), newLostPayment("b", 1)
	line.Payee = body.Intent.Payee
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(line)
	f.expect(f.put(agent1, "copy", body), "duplicate_transaction")
}
