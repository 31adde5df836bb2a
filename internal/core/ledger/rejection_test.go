package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// submitAsLeader takes the steps of a coordinator, so a request that Precheck rejects stays out of the log.
func (f *fixture) submitAsLeader(request *logformat.Request) Outcome {
	outcome, done, err := f.Precheck(request, f.now)
	f.check(err)
	switch {
	case !done:
		return f.submit(request)
	case outcome.IsProvisional:
		f.apply(logformat.AppendRejection(nil, request, outcome.Problem.Code))
		return f.outcomes[request.Signature]
	}
	return outcome
}

func (f *fixture) signPayment(caller actor, requestID, memo string, amount api.Amount) *logformat.Request {
	return f.sign(caller, "PUT", "/wallets/w/payments/"+requestID, f.newPayment("w", memo, 0, amount))
}

func (f *fixture) setAgents(agents ...actor) {
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agents...) }), "ok")
}

func TestRejectedRequestNeverTakesEffect(t *testing.T) {
	usingList := newWalletPolicy()
	usingList.PayeeLists = []string{"vendors"}
	edited := usingList
	edited.Version = 2
	addList := func(f *fixture) {
		f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"vendors": {}} })
	}
	for name, c := range map[string]struct {
		signRequest       func(*fixture) *logformat.Request
		removeCause       func(*fixture)
		rejection, effect string
	}{
		"edit": {func(f *fixture) *logformat.Request { return f.sign(admin1, "PUT", "/wallets/w/policy", edited) }, addList, "invalid_request", "ok"},
		"creation": {
			func(f *fixture) *logformat.Request {
				return f.sign(admin1, "POST", "/wallets", newCreation(usingList, "new"))
			},
			addList, "invalid_request", "ok",
		},
		"freeze": {
			func(f *fixture) *logformat.Request { return f.sign(admin1, "POST", "/wallets/new/freeze", nil) },
			func(f *fixture) { f.createWallets(newWalletPolicy(), "new") }, "not_found", "ok",
		},
		"payment": {
			func(f *fixture) *logformat.Request { return f.signPayment(unauthorized, "a", "a", 1) },
			func(f *fixture) { f.setAgents(unauthorized) }, "forbidden", "signing",
		},
		"new bytes before the approval": {
			func(f *fixture) *logformat.Request { return f.signPayment(agent1, "pending", "other", 300) },
			func(f *fixture) { f.decide(approver1, "pending", api.DecisionApprove) }, "request_id_conflict", "signing",
		},
		"approval": {
			func(f *fixture) *logformat.Request {
				return f.sign(approver1, "POST", "/wallets/w/payments/a/approvals",
					api.DecisionRequest{Decision: api.DecisionApprove, Intent: f.newPayment("w", "a", 0, 300).Intent})
			},
			func(f *fixture) { f.reserve("a", 300) }, "not_found", "approved",
		},
	} {
		for path, submit := range map[string]func(*fixture, *logformat.Request) Outcome{"Apply": (*fixture).submit, "Precheck": (*fixture).submitAsLeader} {
			t.Run(name+" in "+path, func(t *testing.T) {
				f := newFixture(t)
				f.reserve("pending", 300)
				f.timestamp += 4 * time.Minute.Milliseconds() // The caller's clock is fast.
				request := c.signRequest(f)
				f.expect(submit(f, request), c.rejection)
				c.removeCause(f)
				f.advance(9 * time.Minute)
				f.expect(submit(f, request), c.rejection)
				f.expect(submit(f, c.signRequest(f)), c.effect)
			})
		}
	}
}

func (f *fixture) countStoredRejections() int {
	return strings.Count(strings.Join(dumpState(f.Ledger), "\n"), fmt.Sprintf("%c ", state.PrefixRejection))
}

// fillRejections applies count rejections of distinct requests by caller.
func (f *fixture) fillRejections(caller api.Key, count int) {
	var commands []byte
	for i := range count {
		request := &logformat.Request{Business: "acme", Wallet: "w", Key: caller, Timestamp: f.now, Signature: [64]byte{byte(i), byte(i >> 8)}}
		commands = logformat.AppendRejection(commands, request, api.ProblemForbidden)
	}
	f.apply(commands)
}

func TestRejectionsAreBounded(t *testing.T) {
	f := newFixture(t)
	cancelUnknown := func(caller actor) Outcome {
		return f.submitAsLeader(f.sign(caller, "DELETE", "/wallets/w/payments/unknown", nil))
	}
	for i := range MaxUnauthorizedRejections/maxSingleRejections + 1 {
		f.fillRejections(api.Key{byte(i)}, maxSingleRejections)
	}
	entryCount := len(f.entries)
	f.expect(cancelUnknown(unauthorized), "quota_exceeded")
	expectEqual(t, "entry count", len(f.entries), entryCount)
	unchecked := f.signPayment(unauthorized, "a", "a", 1)
	f.apply(f.AppendRequest(nil, unchecked))
	f.expect(f.outcomes[unchecked.Signature], "quota_exceeded")

	f.fillRejections(agent1.key, MaxRejectionsPerKey+1)
	f.expect(cancelUnknown(agent1), "quota_exceeded")
	f.expect(cancelUnknown(agent2), "not_found")
	for _, key := range listKeys(admin1, admin2, admin3, approver1) {
		f.fillRejections(key, MaxRejectionsPerKey)
	}
	f.expect(cancelUnknown(agent2), "quota_exceeded")
	f.expect(f.finish(f.reserve("a", 1)), "signed")
	f.expect(f.submitAsLeader(f.signPayment(agent1, "a", "other", 1)), "request_id_conflict")
	expectEqual(t, "stored rejections", f.countStoredRejections(), MaxUnauthorizedRejections/2+MaxRejectionsPerBusiness)

	f.now = f.GetNextExpiry()
	f.apply(nil)
	expectEqual(t, "stored rejections and next expiry", [2]int64{int64(f.countStoredRejections()), f.GetNextExpiry()}, [2]int64{})
	f.expect(cancelUnknown(unauthorized), "forbidden")
}

func TestBusyRevokedAgentKeepsGettingForbidden(t *testing.T) {
	f := newFixture(t)
	var requests []*logformat.Request
	for _, id := range listIDs("p", MaxRejectionsPerKey+1) {
		requests = append(requests, f.signPayment(unauthorized, id, id, 1))
		f.expect(f.submitAsLeader(requests[len(requests)-1]), "forbidden")
	}
	expectEqual(t, "stored rejections", f.countStoredRejections(), maxSingleRejections+1)
	f.setAgents(unauthorized)
	for _, request := range requests[:maxSingleRejections] {
		f.expect(f.submitAsLeader(request), "forbidden")
	}
	for _, request := range requests[maxSingleRejections:] {
		f.expect(f.submitAsLeader(request), "quota_exceeded")
	}
	f.advance(rejectionInterval * time.Millisecond)
	fresh := f.signPayment(unauthorized, "fresh", "fresh", 1)
	expectEqual(t, "allocations", testing.AllocsPerRun(10, func() { f.rejections.find(fresh) }), 0)
	f.expect(f.submitAsLeader(fresh), "signing")
}

func TestFutureRequestStaysRejectedWhenItsTimeComes(t *testing.T) {
	f := newFixture(t)
	f.timestamp += time.Hour.Milliseconds()
	applied, predicted := f.signPayment(agent1, "a", "a", 1), f.signPayment(agent1, "b", "b", 1)
	f.apply(f.AppendRequest(nil, applied))
	f.expect(f.outcomes[applied.Signature], "unauthenticated")
	outcome := f.RejectFutureRequest(predicted, f.now)
	expectEqual(t, "IsProvisional", outcome.IsProvisional, true)
	f.apply(logformat.AppendRejection(nil, predicted, outcome.Problem.Code))
	f.expect(f.outcomes[predicted.Signature], "unauthenticated")
	for _, id := range listIDs("p", MaxFutureRejectionsPerKey) {
		f.apply(logformat.AppendRejection(nil, f.signPayment(agent2, id, id, 1), api.ProblemUnauthenticated))
	}
	f.expect(f.RejectFutureRequest(f.signPayment(agent2, "c", "c", 1), f.now), "quota_exceeded")

	f.now += time.Hour.Milliseconds()
	f.expect(f.submit(applied), "unauthenticated")
	f.expect(f.submit(predicted), "unauthenticated")
	f.expect(f.submit(f.signPayment(agent1, "a", "a", 1)), "signing")
}
