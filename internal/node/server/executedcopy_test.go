package server_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestExecutedCopyIsNotCalledIneffective(t *testing.T) {
	f := newFixture(t, 1)
	rotation := f.newRequest(admin, "POST", businessPath+"/agent-rotations", api.AgentRotation{
		OldKey: listPublicKeys(agent)[0], NewKey: &listPublicKeys(approver)[0], Wallets: []string{walletPath[strings.LastIndex(walletPath, "/")+1:]},
	})
	f.expectAnswer(200, f.copyRequest(rotation))
	rollback := newWalletPolicy(3)
	rollback.BaseVersion = 2
	f.expect(200, admin, "PUT", walletPath+"/policy", rollback)
	f.expectAnswer(409, f.copyRequest(rotation), executedField)
	if body := f.expectAnswer(409, f.copyRequest(rotation), executedField).body; strings.Contains(body, "never takes effect") {
		t.Errorf("the answer %s denies the effect of an executed request", body)
	}
}
