package ledger

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRepeatedVoteDoesNotStoreItsChangeAgain(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }), "ok")
	document := must(api.Encode(newCreation(newWalletPolicy(), "new")))
	vote := func(body []byte) (writeCost int) {
		previous := f.store.WriteCost
		f.expect(f.submit(f.signBody(admin1, "POST", "/wallets", body)), "pending")
		return f.store.WriteCost - previous
	}
	first, repeated := vote(append(bytes.Repeat([]byte{' '}, 1<<20), document...)), vote(document)
	if first < 1024 || repeated > 10 {
		t.Fatalf("the votes wrote %d and %d KiB, expected at least 1024 and at most 10", first, repeated)
	}
}

func TestVoteCostGrowsWithThePendingChanges(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }), "ok")
	for i := range 2 * proposalsPerCostUnit {
		f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), fmt.Sprint("new", i))), "pending")
	}
	for caller, expected := range map[*actor]int{&admin2: 2, &unauthorized: 0} {
		if cost := f.EstimateVoteCost(f.signBody(*caller, "POST", "/wallets/w/close", nil)); cost != expected {
			t.Errorf("the cost for key %s is %d, expected %d", caller.key, cost, expected)
		}
	}
}
