package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// newFixtureOfVersion is newFixture with entries of version.
func newFixtureOfVersion(t testing.TB, version logformat.EntryVersion) *fixture {
	f := newEmptyFixture(t, 1)
	f.entryVersion = version
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.createWallets(newWalletPolicy(), "w")
	return f
}

// compareVersions runs test under entry version 4 and under the current one, with the summary that each must give.
func compareVersions(t *testing.T, previous, current string, test func(f *fixture, expected string)) {
	t.Run("version 4", func(t *testing.T) { test(newFixtureOfVersion(t, logformat.EntryVersion4), previous) })
	t.Run("current version", func(t *testing.T) { test(newFixture(t), current) })
}

func TestPipelinedEditLiftsNoFreeze(t *testing.T) {
	compareVersions(t, "ok", "version_conflict", func(f *fixture, expected string) {
		wallet, business := newWalletPolicy(), newBusinessPolicy()
		wallet.Version, business.Version = 3, 3
		edits := []*logformat.Request{f.sign(admin1, "PUT", "", business), f.sign(admin1, "PUT", "/wallets/w/policy", wallet)}
		for index, path := range freezePaths {
			f.expect(f.call(admin2, "POST", path, nil), "ok")
			f.expect(f.submit(edits[index]), expected)
		}
	})
}

func TestFreezeIDDependsOnItsSignature(t *testing.T) {
	sendFreeze := func(caller actor) api.Hash {
		return *newFixture(t).call(caller, "POST", "/freeze", nil).BusinessPolicy.FreezeID
	}
	if id := sendFreeze(admin1); id == sendFreeze(admin2) {
		t.Fatalf("two freezes of one policy have the ID %s", id)
	}
}

func TestEditOfAFrozenPolicyKeepsTheFreezeID(t *testing.T) {
	f := newFixture(t)
	id := *f.call(admin2, "POST", "/freeze", nil).BusinessPolicy.FreezeID
	edited := f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(5)) }), "ok")
	expectEqual(t, "freeze ID", *edited.BusinessPolicy.FreezeID, id)
}

func TestEarlierClientCannotRemoveReaders(t *testing.T) {
	compareVersions(t, "ok", "invalid_request", func(f *fixture, expected string) {
		document := newBusinessPolicy()
		sendWithoutReaders := func(query string) Outcome {
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Readers = listKeys(unauthorized) }), "ok")
			document.Version = must(f.GetBusiness(admin1.key, "acme", f.now)).Version + 1
			return f.call(admin1, "PUT", query, document)
		}
		f.expect(sendWithoutReaders("?policy_schema=2"), expected)
		f.expect(sendWithoutReaders("?policy_schema=3"), "ok")
	})
}

func TestFreezeDiscardsPendingWithdrawals(t *testing.T) {
	for _, path := range freezePaths {
		for _, isRepeated := range []bool{false, true} {
			f := newQuorumFixture(t)
			if isRepeated {
				f.expect(f.call(admin3, "POST", path, nil), "ok")
			}
			f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
			f.expect(f.call(admin3, "POST", path, nil), "ok")
			f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "request_id_conflict")
			f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
			f.sendByQuorum("PUT", withdrawalPath+"-2", testWithdrawal)
		}
	}
}

func TestFreezeByAnEditDiscardsPendingWithdrawals(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	document := f.getWallet("w").Policy
	document.Version, document.Frozen = document.Version+1, true
	f.sendByQuorum("PUT", "/wallets/w/policy", document)
	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "request_id_conflict")
}

func TestDelayedVotesDoNotReviveAFrozenWithdrawal(t *testing.T) {
	compareVersions(t, "ok", "request_id_conflict", func(f *fixture, expected string) {
		f.expect(f.call(admin2, "PUT", "", newBusinessPolicy()), "ok")
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }), "ok")
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
		votes := []*logformat.Request{f.sign(admin2, "PUT", withdrawalPath, testWithdrawal), f.sign(admin3, "PUT", withdrawalPath, testWithdrawal)}
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		for _, vote := range votes {
			f.expect(f.submit(vote), expected)
		}
	})
}

func TestPlatformFreezeKeepsPendingWithdrawals(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "ok")
}

func TestFreezeOfAnotherWalletKeepsPendingWithdrawals(t *testing.T) {
	f := newQuorumFixture(t)
	f.sendByQuorum("POST", "/wallets", newCreation(newWalletPolicy(), "other"))
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	f.expect(f.call(admin3, "POST", "/wallets/other/freeze", nil), "ok")
	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "ok")
}
