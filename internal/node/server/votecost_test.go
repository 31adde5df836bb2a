package server_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestSmallVoteIsChargedForItsLargePendingChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	f.expect(200, secondAdmin, "PUT", businessPath, newBusinessPolicy(1))
	policy := newBusinessPolicy(2)
	policy.AdminQuorum = 2
	f.expect(200, admin, "PUT", businessPath, policy)
	policy.Version++
	f.expect(202, admin, "PUT", businessPath, string(must(api.Encode(policy)))+strings.Repeat(" ", 1<<20))
	release := f.entry.Server.FillRotations()
	f.expect(429, admin, "PUT", businessPath, policy, "votes in progress")
	f.expect(202, admin, "PUT", walletPath+"/policy", newWalletPolicy(2))
	otherPolicy := policy
	otherPolicy.Frozen, otherPolicy.BaseVersion = true, 2
	f.expect(202, secondAdmin, "PUT", businessPath, otherPolicy)
	f.expect(200, admin, "POST", walletPath+"/freeze", nil)
	release()
	f.expect(200, secondAdmin, "PUT", businessPath, policy)
}
