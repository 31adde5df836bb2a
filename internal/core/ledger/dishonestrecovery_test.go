package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// appendApproval appends the Recovery that a FreezeAll or a Renumbering in the next entry needs.
func (f *fixture) appendApproval(commands []byte) []byte {
	return logformat.AppendRecovery(commands, f.signRecovery(logformat.Recovery{Index: f.GetHead().Index + 1}, 1, 2, 3))
}

func (f *fixture) applyApprovedFreeze(signer, operator cluster.Operator, nonce uint64) {
	f.apply(f.appendApproval(f.signFreezeAll(signer, operator, nonce)))
}

func TestFreezeAndRenumberingNeedTheSignaturesOfARecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("waiting", 300), "pending_approval")
	renumbering := logformat.Renumbering{Operator: 2, Nonce: minSequenceOffset}
	renumbering.Signature = [64]byte(ed25519.Sign(newOperator(2).private, renumbering.AppendStatement(nil, f.store.ClusterID, 0)))
	for _, command := range [][]byte{f.signFreezeAll(2, 2, minSequenceOffset), logformat.AppendRenumbering(nil, renumbering)} {
		f.apply(command)
		f.apply(logformat.AppendRecovery(command, f.signRecovery(logformat.Recovery{Index: f.GetHead().Index + 1}, 1, 2)))
		f.apply(logformat.AppendRecovery(command, f.signRecovery(logformat.Recovery{Index: f.GetHead().Index}, 1, 2, 3)))
		f.apply(logformat.AppendRecovery(command, f.signRecovery(logformat.Recovery{Index: f.GetHead().Index + 1, IsContinuation: true}, 1, 2, 3)))
		f.expect(f.getPayment("waiting"), "pending_approval")
		expectEqual(t, "sequence offset", f.meta.SequenceOffset, 0)
	}
	f.apply(f.appendApproval(logformat.AppendRenumbering(nil, renumbering)))
	expectEqual(t, "sequence offset and losses", [2]int{int(f.meta.SequenceOffset >> 48), len(f.meta.Losses)}, [2]int{1, 0})
}

func TestFailedSealOfAForgedRequestIsRefunded(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 450, 450)
	for requestID, expected := range map[string]string{"genuine": "bad_share", "forged": "signer_disagreement"} {
		request := f.signPayment(agent1, requestID, requestID, 200)
		if requestID == "forged" {
			request.Signature[40] ^= 1
		}
		f.apply(f.AppendRequest(nil, request))
		seal := newSeal(f.ListOpenPayments()[0])
		f.apply(logformat.AppendSeal(nil, seal))
		f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
		f.expect(f.getPayment(requestID), expected)
	}
	f.expectBudget(200, 0)
	f.expectBusinessTotal(200)
	expectEqual(t, "status", f.getPayment("forged").Payment.Status, api.StatusRefused)
	f.expect(f.reserve("rest", 250), "signing")
}
