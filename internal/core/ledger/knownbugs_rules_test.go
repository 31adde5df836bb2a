package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func compareSummary(outcome Outcome, expected string) error {
	if summary := summarize(outcome); summary != expected {
		return fmt.Errorf("got %s, expected %s", summary, expected)
	}
	return nil
}

func TestKeyWithoutARoleGetsForbiddenAfterAStrangersRequests(t *testing.T) {
	f := newFixture(t)
	for i := range MaxUnauthorizedRejections / maxSingleRejections {
		f.fillRejections(api.Key{byte(i)}, maxSingleRejections)
	}
	knownbug.ExpectFailure(t, compareSummary(f.submitAsLeader(f.signPayment(unauthorized, "a", "a", 1)), "forbidden"))
}

func TestPipelinedEditWithoutABaseHashUndoesNoOtherEdit(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	document.Version = 3
	pipelined := f.sign(admin2, "PUT", "/wallets/w/policy", document)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent2) }), "ok")
	knownbug.ExpectFailure(t, compareSummary(f.submit(pipelined), "version_conflict"))
}

func TestRollbacksOfRotationsToTwoKeysCountEachPaymentOnce(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.finish(f.pay(agent1, "first", 0, 60)), "signed")
	for index, successor := range []actor{admin2, admin3} {
		f.rotateKey(agent1, successor)
		f.limitAgent(agent1, 1000, 100)
		f.expect(f.finish(f.pay(agent1, fmt.Sprint("after", index), 0, 1)), "signed")
	}
	f.rotateKey(agent1, admin2)
	knownbug.ExpectFailure(t, compareSummary(f.pay(admin2, "rest", 0, 1), "signing"))
}
