package sim

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestLeaderCannotFreezeAShard(t *testing.T) {
	runRogue(t, func(r *rogue) {
		c, waiting := r.credentials, r.newValidPayment()
		open := r.appendRequest(r.signPayment(waiting))
		signAs := func(operator cluster.Operator, statement []byte) [64]byte {
			return c.manifest.SignStatement(c.secrets[operator-1].Identity, statement)
		}
		for nonce, hasRecovery := range []bool{false, true} {
			freeze := logformat.FreezeAll{Operator: 1, Nonce: uint64(1 + nonce)}
			freeze.Signature = signAs(1, freeze.AppendStatement(nil, c.clusterID, 0))
			commands, recovery := logformat.AppendFreezeAll(nil, freeze), &logformat.Recovery{Index: uint64(len(r.committed.entries)) + 1}
			for operator := range r.dishonest.All() {
				recovery.Signatures[operator-1] = signAs(operator, recovery.AppendStatement(nil, c.clusterID, 0))
			}
			if hasRecovery {
				commands = logformat.AppendRecovery(commands, recovery)
			}
			r.appendEntry(0, commands)
			r.require(!must(r.committed.ledger.GetBusiness(c.admin.key, r.wallet.business.name, r.getUnixMilli())).Frozen, "operators %v froze the business", r.dishonest.ListNumbers())
			r.require(r.committed.ledger.GetOpenPayment(open.ID) != nil, "operators %v ended a reservation", r.dishonest.ListNumbers())
		}
	})
}

// The next leader finds that the seal does not open.
func TestLeaderCannotUseUpACapWithAForgedRequest(t *testing.T) {
	runRogue(t, func(r *rogue) {
		forged := r.newValidPayment()
		open := r.appendRequest(replaceBody(r.signPayment(forged), &r.newValidPayment().body))
		seal := *r.committed.ledger.ListOpenPayments()[0].Seal // runRogue has signed one payment.
		seal.Payment, seal.Digest = open.ID, open.Evaluation.Digest
		r.appendEntry(0, appendSeal(nil, seal))
		leader := r.nodes[0]
		leader.kill()
		leader.start()
		ledger, agent := r.committed.ledger, r.credentials.agent.key
		r.waitUntil(completionTimeout, "no payment is open", func() bool { return len(ledger.ListOpenPayments()) == 0 })
		status := must(ledger.GetPayment(agent, r.wallet.business.name, r.wallet.name, forged.requestID, r.getUnixMilli())).Status
		signed := must(ledger.GetWallet(agent, r.wallet.business.name, r.wallet.name, r.getUnixMilli())).Budget.Signed
		r.require(status == api.StatusRefused && signed == paymentAmount, "the forged payment is %s and %s count, expected a refusal and %d", status, signed, paymentAmount)
	})
}
