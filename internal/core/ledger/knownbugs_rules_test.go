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

func TestPipelinedEditsOfTwoProgramsWithOneKeyConflict(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	document.Version = 3
	pipelined := f.sign(admin1, "PUT", "/wallets/w/policy", document)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent2) }), "ok")
	knownbug.ExpectFailure(t, compareSummary(f.submit(pipelined), "version_conflict"))
}
