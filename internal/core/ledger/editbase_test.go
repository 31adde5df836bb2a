package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// formatFreezeCount returns the query that a client adds to a withdrawal's vote, or "" if there was no freeze.
func (f *fixture) formatFreezeCount(walletID string) string {
	if wallet, err := f.GetWallet(admin1.key, "acme", walletID, f.now); err == nil && wallet.FreezeCount > 0 {
		return fmt.Sprint("?freeze_count=", wallet.FreezeCount)
	}
	return ""
}

// listEdits returns functions that send the first wallet policy and the first business policy under other versions.
func (f *fixture) listEdits() []func(caller actor, version, baseVersion uint64, query string) Outcome {
	return []func(actor, uint64, uint64, string) Outcome{
		func(caller actor, version, baseVersion uint64, query string) Outcome {
			document := newWalletPolicy()
			document.Version, document.BaseVersion, document.DailyCap = version, baseVersion, api.Amount(caller.key[0])+1000
			return f.call(caller, "PUT", "/wallets/w/policy"+query, document)
		},
		func(caller actor, version, baseVersion uint64, query string) Outcome {
			document := newBusinessPolicy()
			document.Version, document.BaseVersion, document.DailyCap = version, baseVersion, new(api.Amount(caller.key[0])+1000)
			return f.call(caller, "PUT", query, document)
		},
	}
}

func TestPipelinedEditUndoesNoOtherEdit(t *testing.T) {
	compareVersions(t, "ok", "version_conflict", func(f *fixture, expected string) {
		for _, edit := range f.listEdits() {
			f.expect(edit(admin1, 2, 0, ""), "ok")
			f.expect(edit(admin1, 3, 0, ""), "ok")
			f.expect(edit(admin2, 3, 0, ""), "version_conflict")
			f.expect(edit(admin2, 4, 0, ""), expected)
		}
	})
	f := newFixture(t)
	for _, edit := range f.listEdits() {
		f.expect(edit(admin1, 2, 1, ""), "ok")
		f.expect(edit(admin2, 3, 1, ""), "version_conflict")
		f.expect(edit(admin2, 3, 2, ""), "ok")
		f.expect(edit(admin2, 4, 2, ""), "ok")
		f.expect(edit(admin1, 5, 1, ""), "version_conflict")
	}
}

func TestPipelinedEditUndoesNoRotationOrHashedEdit(t *testing.T) {
	f := newFixture(t)
	edit := f.listEdits()[0]
	f.expect(edit(admin1, 2, 0, "?base_hash="+policy.HashWallet(new(newWalletPolicy())).String()), "ok")
	f.expect(edit(admin1, 3, 1, ""), "version_conflict")
	f.expect(edit(admin1, 3, 2, ""), "ok")
	f.rotateKey(agent1, unauthorized)
	f.expect(edit(admin2, 5, 3, ""), "version_conflict")
	f.expect(edit(admin1, 5, 2, ""), "ok")
	f.expect(edit(admin2, 6, 5, ""), "ok")
	f.rotateKey(agent1, unauthorized)
	f.expect(edit(admin1, 8, 5, ""), "version_conflict")
}

func TestVoteForAPendingEditNeedsNoBase(t *testing.T) {
	f := newQuorumFixture(t)
	for _, voters := range [][2]actor{{admin1, admin2}, {admin1, admin3}} {
		document := f.getWallet("w").Policy
		document.Version++
		f.expect(f.call(voters[0], "PUT", "/wallets/w/policy", document), "pending")
		document.BaseVersion = 0
		f.expect(f.call(voters[1], "PUT", "/wallets/w/policy", document), "ok")
	}
}

func TestVoteFromBeforeAFreezeAuthorizesNothing(t *testing.T) {
	for _, freezePath := range freezePaths {
		for _, query := range []string{"", "?freeze_count=0"} {
			compareVersions(t, "ok", "version_conflict", func(f *fixture, expected string) {
				delayed := f.sign(admin1, "PUT", withdrawalPath+query, testWithdrawal)
				f.expect(f.call(admin2, "POST", freezePath, nil), "ok")
				f.advance(4 * time.Minute)
				f.expect(f.submit(delayed), expected)
			})
		}
	}
}

func TestRememberedConflictOfAVoteNamesTheFreeze(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", freezePaths[0], nil), "ok")
	vote := f.sign(admin1, "PUT", withdrawalPath, testWithdrawal)
	f.expect(f.submit(vote), "version_conflict")
	if detail := f.describeRejection(vote).Detail; !strings.Contains(detail, "ask the other admins") {
		t.Errorf("the detail for another copy is %q, expected the advice to ask the other admins", detail)
	}
}

func TestDelayedVotesDoNotAuthorizeAWithdrawalAgain(t *testing.T) {
	f := newFixture(t)
	for count := range 2 {
		path := fmt.Sprint(withdrawalPath, "?freeze_count=", count)
		expectEqual(t, "freeze_count", f.getWallet("w").FreezeCount, uint64(count))
		f.expect(f.call(admin1, "PUT", path, testWithdrawal), "ok")
		delayed := f.sign(admin3, "PUT", path, testWithdrawal)
		f.expect(f.call(admin2, "POST", freezePaths[count], nil), "ok")
		f.expect(f.submit(delayed), "version_conflict")
		f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	}
	f.advance(api.MaxClockSkew + time.Second)
	f.expect(f.submit(f.sign(admin1, "PUT", withdrawalPath, testWithdrawal)), "ok")
}

func TestAdminWhoRepeatsThePolicyMayEditIt(t *testing.T) {
	f, document := newFixture(t), newBusinessPolicy()
	document.Version = 2
	f.expect(f.call(admin1, "PUT", "", document), "ok")
	f.expect(f.call(admin2, "PUT", "", document), "ok")
	document.Version = 3
	f.expect(f.call(admin3, "PUT", "", document), "version_conflict")
	f.expect(f.call(admin2, "PUT", "", document), "ok")
}
