package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

var freezePaths = []string{"/freeze", "/wallets/w/freeze"}

// signUnfreeze returns a vote to lift the freeze that freezePath makes, with its current ID.
func (f *fixture) signUnfreeze(caller actor, freezePath string) *logformat.Request {
	return f.signNextVersion(caller, freezePath, func(isFrozen *bool, _ **api.Hash) { *isFrozen = false })
}

func (f *fixture) signUnfreezeWithoutID(freezePath string) *logformat.Request {
	return f.signNextVersion(admin1, freezePath, func(isFrozen *bool, freezeID **api.Hash) { *isFrozen, *freezeID = false, nil })
}

func (f *fixture) signNextVersion(caller actor, freezePath string, edit func(isFrozen *bool, freezeID **api.Hash)) *logformat.Request {
	if freezePath == "/freeze" {
		document := *must(f.GetBusiness(admin1.key, "acme", f.now))
		document.Version++
		edit(&document.Frozen, &document.FreezeID)
		return f.sign(caller, "PUT", "", document)
	}
	document := f.getWallet("w").Policy
	document.Version++
	edit(&document.Frozen, &document.FreezeID)
	return f.sign(caller, "PUT", "/wallets/w/policy", document)
}

func TestFreezeOfAFrozenTargetEndsWithdrawals(t *testing.T) {
	for _, path := range freezePaths {
		for _, isClosed := range []bool{false, true} {
			f := newQuorumFixture(t)
			if isClosed {
				f.sendByQuorum("POST", "/wallets/w/close", nil)
			}
			f.expect(f.call(admin3, "POST", path, nil), "ok")
			f.sendByQuorum("PUT", withdrawalPath, testWithdrawal)
			f.expect(f.call(admin3, "POST", path, nil), "ok")
			f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")

			f.sendByQuorum("PUT", withdrawalPath, testWithdrawal)
			signing := f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))
			f.expect(f.call(admin3, "POST", path, nil), "ok")
			f.expect(f.finish(signing), "canceled")
			expectEqual(t, "closed", f.getWallet("w").Closed, isClosed)
		}
	}
}

func TestRenewedFreezeVoidsPendingVotesToLiftIt(t *testing.T) {
	for _, path := range freezePaths {
		f := newQuorumFixture(t)
		f.expect(f.call(admin3, "POST", path, nil), "ok")
		f.timestamp += time.Minute.Milliseconds() // The voter's clock is ahead.
		vote := f.signUnfreeze(admin1, path)
		f.timestamp -= time.Minute.Milliseconds()
		f.expect(f.submit(vote), "pending")
		f.expect(f.call(admin3, "POST", path, nil), "ok")
		f.expect(f.submit(vote), "version_conflict")
		f.expect(f.submit(f.signUnfreeze(admin2, path)), "pending")
		f.expect(f.submit(f.signUnfreeze(admin1, path)), "ok")
		f.expect(f.reserve("a", 1), "signing")
	}
}

func TestDelayedVoteDoesNotLiftARenewedFreeze(t *testing.T) {
	for _, path := range freezePaths {
		f := newFixture(t)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		delayedFreeze, delayedVote := f.sign(admin3, "POST", path, nil), f.signUnfreeze(admin1, path)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		f.expect(f.submit(delayedFreeze), "ok")
		f.expect(f.submit(delayedVote), "version_conflict")
		f.expect(f.submit(f.signUnfreeze(admin1, path)), "ok")
	}
}

func TestDelayedVoteFromAFastClockDoesNotLiftARenewedFreeze(t *testing.T) {
	for _, path := range freezePaths {
		f := newFixture(t)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		for range 2 { // The second vote has the ID of the first renewal.
			f.timestamp += 4 * time.Minute.Milliseconds()
			delayedVote := f.signUnfreeze(admin1, path)
			f.timestamp -= 4 * time.Minute.Milliseconds()
			f.expect(f.call(admin2, "POST", path, nil), "ok")
			f.advance(6 * time.Minute)
			f.expect(f.submit(delayedVote), "version_conflict")
			f.expect(f.call(admin2, "POST", path, nil), "ok")
		}
	}
}

func TestFreezeFromASlowClockStopsADelayedVote(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	slowFreeze := f.sign(admin2, "POST", "/freeze", nil)
	f.advance(time.Minute)
	delayedVote := f.signUnfreeze(admin1, "/freeze")
	f.advance(time.Second)
	f.expect(f.submit(slowFreeze), "ok")
	f.expect(f.submit(delayedVote), "version_conflict")
	now := f.now
	f.now, f.timestamp = slowFreeze.Timestamp, slowFreeze.Timestamp
	slowUnfreeze := f.signUnfreeze(admin2, "/freeze")
	f.now = now
	expectEqual(t, "lag of the timestamp in seconds", (now-slowUnfreeze.Timestamp)/1000, 60)
	f.expect(f.submit(slowUnfreeze), "ok")
}

func TestReplayedFreezeHasNoSecondEffect(t *testing.T) {
	for _, path := range freezePaths {
		f := newQuorumFixture(t)
		freezes := []*logformat.Request{f.sign(admin3, "POST", path, nil), f.sign(admin3, "POST", path, nil)}
		sendFreezes := func() {
			for _, freeze := range freezes {
				f.expect(f.submit(freeze), "ok")
			}
		}
		sendFreezes()
		f.sendByQuorum("PUT", withdrawalPath, testWithdrawal)
		f.expect(f.submit(f.signUnfreeze(admin1, path)), "pending")
		sendFreezes()
		f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
		f.expect(f.submit(f.signUnfreeze(admin2, path)), "ok")
	}
}

func TestRejectedFreezeRenewsNothing(t *testing.T) {
	f := newFixture(t)
	rejected := f.sign(unauthorized, "POST", "/freeze", nil)
	f.expect(f.submit(rejected), "forbidden")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins, p.Frozen = listKeys(admin1, unauthorized), true }), "ok")
	f.expect(f.submit(rejected), "forbidden")
}

func TestStolenKeyCannotVoidItsRemoval(t *testing.T) {
	f := newQuorumFixture(t)
	resist := func() {
		f.timestamp += 4 * time.Minute.Milliseconds() // The thief's timestamps are ahead.
		f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
		f.expect(f.submit(f.signUnfreeze(admin3, "/freeze")), "pending")
		f.expect(f.call(admin3, "PUT", fmt.Sprint(withdrawalPath, f.timestamp), testWithdrawal), "pending")
		f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
		f.timestamp -= 4 * time.Minute.Milliseconds()
	}
	resist()
	removal := f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2) }), "pending")
	for range 5 {
		resist()
	}
	f.expect(f.call(admin2, "PUT", "", removal.Pending.BusinessPolicy), "ok")
	f.expect(f.submit(f.signUnfreeze(admin1, "/freeze")), "pending")
	f.expect(f.call(admin3, "POST", "/freeze", nil), "forbidden")
	f.expect(f.submit(f.signUnfreeze(admin2, "/freeze")), "ok")
}

func TestPlatformCannotBlockWithdrawals(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
	f.sendByQuorum("PUT", withdrawalPath, testWithdrawal)
	f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
	f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
}

func TestRepeatedFreezesStoreNoPolicy(t *testing.T) {
	const freezeCount, maxBytesPerFreeze = 50, 64
	for _, path := range freezePaths {
		f := newFixture(t)
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
		f.expect(f.call(admin1, "POST", path, nil), "ok")
		measureState := func() int { return len(strings.Join(dumpState(f.Ledger), "")) / 2 }
		head, size := f.GetAuditHead("acme"), measureState()
		var commands []byte
		for range freezeCount {
			commands = f.AppendRequest(commands, f.sign(admin1, "POST", path, nil))
		}
		f.apply(commands)
		expectEqual(t, "head of the history", f.GetAuditHead("acme"), head)
		if growth := measureState() - size; growth > freezeCount*maxBytesPerFreeze {
			t.Errorf("%d freezes stored %d bytes, expected at most %d each", freezeCount, growth, maxBytesPerFreeze)
		}
	}
}

func TestEveryUnfreezeNeedsTheFreezeID(t *testing.T) {
	for _, path := range freezePaths {
		for name, test := range map[string]struct {
			makesVersion, isEdited bool
			clockStep              time.Duration
		}{
			"an hour later":               {clockStep: time.Hour},
			"new version and a step back": {makesVersion: true, clockStep: -time.Minute},
			"edited while frozen":         {isEdited: true},
		} {
			t.Run(name+path, func(t *testing.T) {
				f := newFixture(t)
				f.expect(f.call(admin2, "POST", path, nil), "ok")
				if test.makesVersion {
					f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
				}
				f.expect(f.call(admin2, "POST", path, nil), "ok")
				if test.isEdited {
					f.expect(f.submit(f.signNextVersion(admin1, path, func(*bool, **api.Hash) {})), "ok")
				}
				f.advance(test.clockStep)
				f.expect(f.submit(f.signUnfreezeWithoutID(path)), "version_conflict")
				f.expect(f.submit(f.signUnfreeze(admin1, path)), "ok")

				f.expect(f.call(admin2, "POST", path, nil), "ok")
				f.expect(f.submit(f.signUnfreezeWithoutID(path)), "version_conflict")
				f.expect(f.submit(f.signUnfreeze(admin1, path)), "ok")
				f.expect(f.reserve("a", 1), "signing")
			})
		}
	}
}

// With startedAt, the TypeScript SDK of 6de847a sends this query, and the freeze_id of a read that followed startedAt.
func TestEditWithAnEarlierStartLiftsNoFreeze(t *testing.T) {
	f, path := newFixture(t), "/wallets/w/policy?freeze_id="+api.Hash{}.String()
	for range 2 {
		f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
		document := f.getWallet("w").Policy
		document.Version, document.Frozen = document.Version+1, false
		f.expect(f.call(admin1, "PUT", path, document), "version_conflict")
	}
}

func TestFreezeOfEntryVersion3HasAnIDOnlyAfterTheSwitch(t *testing.T) {
	for _, path := range freezePaths {
		f, old := newFixture(t), newEmptyFixture(t, 1)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		withoutID, unfreeze := f.signUnfreezeWithoutID(path), f.signUnfreeze(admin1, path)
		f.expect(f.submit(unfreeze), "ok")
		for _, entry := range f.entries {
			old.applyEntry(append([]byte{byte(logformat.EntryVersion3)}, entry[1:]...))
		}
		expectEqual(t, "outcome count of the malformed edit", len(old.outcomes), 0)
		old.apply(nil)
		old.expect(old.submit(withoutID), "version_conflict")
		old.expect(old.submit(unfreeze), "ok")
	}
}
