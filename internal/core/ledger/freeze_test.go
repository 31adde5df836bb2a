package ledger

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

var freezePaths = []string{"/freeze", "/wallets/w/freeze"}

// signUnfreeze returns a vote to lift the freeze that freezePath makes. It has the ID of the latest renewal, if any.
func (f *fixture) signUnfreeze(caller actor, freezePath string) *logformat.Request {
	vote := f.signUnfreezeWithQuery(caller, freezePath, "")
	if problem := f.checkChange(vote).Problem; problem != nil && problem.FreezeID != (api.Hash{}) {
		return f.signUnfreezeWithQuery(caller, freezePath, "?freeze_id="+problem.FreezeID.String())
	}
	return vote
}

func (f *fixture) signUnfreezeWithQuery(caller actor, freezePath, query string) *logformat.Request {
	if freezePath == "/freeze" {
		document := *must(f.GetBusiness(admin1.key, "acme", f.now))
		document.Version, document.Frozen = document.Version+1, false
		return f.sign(caller, "PUT", query, document)
	}
	document := f.getWallet("w").Policy
	document.Version, document.Frozen = document.Version+1, false
	return f.sign(caller, "PUT", "/wallets/w/policy"+query, document)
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

// The age must grow in an idle shard too, because the SDKs compare it with the duration of their call.
func TestEachCopyOfAnUnfreezeGetsTheFreezeID(t *testing.T) {
	for _, path := range freezePaths {
		f := newFixture(t)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		vote := f.signUnfreezeWithQuery(admin1, path, "")
		for index, age := range []int64{1000, 7000} {
			outcome, isDone, err := f.Precheck(vote, f.now+age)
			f.check(err)
			if !isDone || outcome.Problem.FreezeID == (api.Hash{}) || outcome.Problem.FreezeAgeMilliseconds != age || outcome.IsProvisional != (index == 0) {
				t.Errorf("copy %d has the outcome %+v, expected a freeze ID and the age %d", index, outcome, age)
			}
			f.apply(logformat.AppendRejection(nil, vote, api.ProblemVersionConflict))
		}
	}
}

func TestUnfreezeWithoutAFreezeIDWaitsForTheClockSkew(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.advance(209_500 * time.Millisecond)
	problem := f.expect(f.submit(f.signUnfreezeWithQuery(admin1, "/freeze", "")), "version_conflict").Problem
	if !strings.Contains(problem.Detail, "wait 91 s") {
		t.Errorf("the detail is %q, expected a wait of 91 s", problem.Detail)
	}
	expectEqual(t, "age", problem.FreezeAgeMilliseconds, 209_500)
	f.advance(91 * time.Second)
	f.expect(f.submit(f.signUnfreezeWithQuery(admin1, "/freeze", "")), "ok")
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
	rejected := f.sign(roleless, "POST", "/freeze", nil)
	f.expect(f.submit(rejected), "forbidden")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins, p.Frozen = listKeys(admin1, roleless), true }), "ok")
	f.expect(f.submit(rejected), "forbidden")
}

func TestStolenKeyCannotVoidItsRemoval(t *testing.T) {
	f := newQuorumFixture(t)
	resist := func() {
		f.timestamp += 4 * time.Minute.Milliseconds() // The thief's timestamps are ahead.
		f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
		f.expect(f.submit(f.signUnfreeze(admin3, "/freeze")), "pending")
		f.expect(f.call(admin3, "PUT", withdrawalPath, testWithdrawal), "pending")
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

var zeroFreezeIDQuery = "?freeze_id=" + api.Hash{}.String()

func TestUnfreezeWithAZeroFreezeIDGetsTheAgeOfTheLatestFreeze(t *testing.T) {
	for _, path := range freezePaths {
		for name, prepareTarget := range map[string]func(*fixture){
			"renewal":          func(*fixture) {},
			"after withdrawal": func(f *fixture) { f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok") },
			"after unfreeze":   func(f *fixture) { f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, "")), "ok") },
		} {
			t.Run(name+path, func(t *testing.T) {
				f := newFixture(t)
				f.expect(f.call(admin2, "POST", path, nil), "ok")
				prepareTarget(f)
				f.advance(time.Minute)
				f.expect(f.call(admin2, "POST", path, nil), "ok")
				f.advance(time.Hour)
				problem := f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, zeroFreezeIDQuery)), "version_conflict").Problem
				expectEqual(t, "age in seconds", problem.FreezeAgeMilliseconds/1000, 3600)
				f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, "?freeze_id="+problem.FreezeID.String())), "ok")
				f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, zeroFreezeIDQuery)), "ok") // The target is not frozen.
			})
		}
	}
}

func TestFrozenVersionHasAnAgeWhileLogTimeIsAheadOfTheClocks(t *testing.T) {
	for _, path := range freezePaths {
		f := newFixture(t)
		f.now -= time.Minute.Milliseconds()
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		var freezeID api.Hash
		for _, age := range []int64{0, 7000, 59_000} {
			outcome, _, err := f.Precheck(f.signUnfreezeWithQuery(admin1, path, zeroFreezeIDQuery), f.now+age)
			f.check(err)
			if !IsFreezeConflict(outcome.Problem) || outcome.Problem.FreezeAgeMilliseconds != age {
				t.Fatalf("the problem is %+v, expected a freeze ID and the age %d", outcome.Problem, age)
			}
			freezeID = outcome.Problem.FreezeID
		}
		f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, "?freeze_id="+freezeID.String())), "ok")
	}
}

func TestFrozenVersionHasAnAgeAfterALaterStepBack(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	outcome, _, err := f.Precheck(f.signUnfreezeWithQuery(admin1, "/freeze", zeroFreezeIDQuery), f.now-time.Minute.Milliseconds())
	f.check(err)
	var violation error
	if !IsFreezeConflict(outcome.Problem) {
		violation = errors.New("the unfreeze is admitted without a comparison of its start with the freeze's age")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFreezeConflictInApplyIsMarkedAsLate(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	vote := f.signUnfreezeWithQuery(admin1, "/freeze", "")
	f.apply(f.AppendRequest(nil, vote))
	expectEqual(t, "IsLateFreezeConflict", f.outcomes[vote.Signature].IsLateFreezeConflict, true)
}

func TestUnfreezeNeedsNoRoomInTheRejectionTable(t *testing.T) {
	for _, path := range freezePaths {
		f := newFixture(t)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		for index := 0; f.rejections.hasRoom(admin1.key, f.store.LoadBusiness("acme").Number); index++ {
			request := f.signUnfreezeWithQuery(admin1, path, "?freeze_id="+api.Hash{1, byte(index), byte(index >> 8)}.String())
			f.apply(logformat.AppendRejection(nil, request, api.ProblemVersionConflict))
		}
		outcome, isDone, err := f.Precheck(f.signUnfreezeWithQuery(admin1, path, zeroFreezeIDQuery), f.now+1000)
		f.check(err)
		problem := outcome.Problem
		if !isDone || outcome.IsProvisional || !IsFreezeConflict(problem) || problem.Code != api.ProblemQuotaExceeded || problem.FreezeAgeMilliseconds < 1000 {
			t.Fatalf("the outcome is %+v, expected quota_exceeded with the freeze's ID and age", outcome)
		}
		f.expect(f.submit(f.signUnfreezeWithQuery(admin1, path, "?freeze_id="+problem.FreezeID.String())), "ok")
	}
}

func TestLateFreezeConflictNeedsNoRoomInTheRejectionTable(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.advance(time.Second)
	var problem *api.Problem
	for range MaxRejectionsPerKey + 1 {
		vote := f.signUnfreezeWithQuery(admin1, "/freeze", zeroFreezeIDQuery)
		f.apply(f.AppendRequest(nil, vote))
		problem = f.outcomes[vote.Signature].Problem
	}
	if !IsFreezeConflict(problem) || problem.Code != api.ProblemQuotaExceeded || problem.FreezeAgeMilliseconds != 1000 {
		t.Errorf("the problem is %+v, expected quota_exceeded with the freeze's ID and age", problem)
	}
}
