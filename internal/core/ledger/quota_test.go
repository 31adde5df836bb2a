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

func listDistinctPayees(count int) (payees []api.Address) {
	for i := range count {
		payees = append(payees, newPayee(i))
	}
	return payees
}

func TestHeavyBusinessesLeaveRoomForPendingApprovals(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test sets the primary's counters instead of making that many payments.
	fillBusiness := func() int {
		b := new(state.Business)
		for f.hasAwaitingQuota(b, new(state.Wallet)) {
			b.AwaitingCount, f.awaitingCount = b.AwaitingCount+1, f.awaitingCount+1
		}
		return b.AwaitingCount
	}
	for i, expected := range []int{25_000, 25_000, 25_000, 12_500, 6250} {
		expectEqual(t, fmt.Sprint("pending payments of business ", i), fillBusiness(), expected)
	}
	for range 20 {
		fillBusiness()
	}
	expectEqual(t, "pending payments of the last business", fillBusiness(), GuaranteedShare)
	f.expect(f.reserve("a", 300), "pending_approval")
}

func TestOtherBusinessesCannotFillTheRejections(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test adds the other businesses' rejections to the primary alone.
	for i := range 2 * MaxUnauthorizedRejections {
		request := &logformat.Request{Business: fmt.Sprint("other-", i/1000), Key: api.Key{byte(i), byte(i >> 8)}, Timestamp: f.now}
		_ = f.rememberRejection(request, api.ProblemForbidden)
	}
	for i := range MaxRejectionsPerShard {
		f.rejections.add(state.IndexKey{0, byte(i), byte(i >> 8)}, rejection{group: uint32(2 + i/MaxRejectionsPerBusiness), expiresAt: 2 * f.now})
	}
	for expected, caller := range map[string]actor{"forbidden": unauthorized, "not_found": agent1} {
		f.expect(f.submitAsLeader(f.sign(caller, "DELETE", "/wallets/w/payments/unknown", nil)), expected)
	}
}

func TestChangesHaveADailyQuota(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test charges the primary instead of sending that many bytes.
	b, setPayees := f.store.LoadBusiness("acme"), func(p *api.WalletPolicy) { p.Payees = listDistinctPayees(1000) }
	f.addChangeBytes(b, nil, MaxChangeBytesPerDay-100_000)
	f.addChangeBytes(b, admin1.key[:], ReservedChangeBytes)
	f.expect(f.editWallet(setPayees), "ok")
	if detail := f.expect(f.editWallet(setPayees), "quota_exceeded").Problem.Detail; !strings.Contains(detail, "after 00:00 UTC") {
		t.Errorf("the detail is %q, expected the time of the next attempt", detail)
	}
	f.expect(f.call(admin1, "POST", "/wallets/w/freeze", nil), "ok")

	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "quota_exceeded")
	document := newBusinessPolicy()
	document.Version++
	f.expect(f.call(admin2, "PUT", "", document), "ok")
	f.addChangeBytes(b, nil, MaxChangeBytesPerDay)
	document.Version, document.BaseVersion = document.Version+1, document.Version
	f.expect(f.call(admin3, "PUT", "", document), "quota_exceeded")

	f.advance(time.Hour) // StartTime is shortly before midnight.
	f.expect(f.editWallet(setPayees), "ok")
}

func TestAdminRemovesAnAgentAfterOthersSpentTheQuota(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test charges the primary instead of sending that many bytes.
	f.addChangeBytes(f.store.LoadBusiness("acme"), nil, MaxChangeBytesPerDay)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent2) }), "ok")
	f.expect(f.submitAsLeader(f.signPayment(agent1, "a", "a", 1)), "forbidden")
}

func TestReplayOfALargeRequestIsFreeButBounded(t *testing.T) {
	for version, expected := range map[uint64]string{2: "ok", 9: "version_conflict"} {
		f, document := newFixture(t), newWalletPolicy()
		getUsedBytes := func() uint64 { return f.getChangeBytes(f.store.LoadBusiness("acme"), nil, f.now) }
		document.Version, document.Payees = version, listDistinctPayees(1000)
		request := f.sign(admin1, "PUT", "/wallets/w/policy", document)
		f.expect(f.submitAsLeader(request), expected)
		usedBytes := getUsedBytes()
		if size, _ := measureRequest(request); usedBytes < uint64(size) {
			t.Errorf("a request of %d bytes was charged %d", size, usedBytes)
		}
		for range 2 * maxLoggedCopies {
			f.submitAsLeader(request)
		}
		entryCount := len(f.entries)
		f.submitAsLeader(request)
		expectEqual(t, "entry count", len(f.entries), entryCount)
		expectEqual(t, "used bytes", getUsedBytes(), usedBytes)
	}
}

// BenchmarkMaximalChange measures the steps that the largest changes take on a shard's event loop.
func BenchmarkMaximalChange(b *testing.B) {
	payees := listDistinctPayees(api.MaxListedPayees)
	for name, sign := range map[string]func(f *fixture, version uint64) *logformat.Request{
		"wallet": func(f *fixture, version uint64) *logformat.Request {
			document := newWalletPolicy()
			document.Version, document.Payees, document.Agents = version, payees[:api.MaxPayees], nil
			for i := range api.MaxAgents {
				document.Agents = append(document.Agents, listKeys(newActor(fmt.Sprint(version, "/", i)))...)
			}
			return f.sign(admin1, "PUT", "/wallets/w/policy", document)
		},
		"business": func(f *fixture, version uint64) *logformat.Request {
			document := newBusinessPolicy()
			document.Version, document.PayeeLists = version, map[string][]api.Address{"vendors": payees}
			return f.sign(admin1, "PUT", "", document)
		},
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			f.mirror = nil
			var precheckTime, applyTime time.Duration
			for version := uint64(2); b.Loop(); version++ {
				f.now += time.Hour.Milliseconds()
				request := sign(f, version)
				entry := logformat.EncodeEntry(f.now, logformat.AppendRequest(nil, request))
				prepared := prepareEntry(f.Ledger, int(f.meta.Head.Index+1), entry)
				start := time.Now()
				if outcome, isDone, err := f.Precheck(request, f.now); isDone || err != nil {
					b.Fatalf("Precheck = %+v, %v", outcome.Problem, err)
				}
				checkedAt := time.Now()
				f.check(f.ApplyPrepared(prepared))
				precheckTime, applyTime = precheckTime+checkedAt.Sub(start), applyTime+time.Since(checkedAt)
			}
			b.ReportMetric(precheckTime.Seconds()*1000/float64(b.N), "precheck-ms")
			b.ReportMetric(applyTime.Seconds()*1000/float64(b.N), "apply-ms")
		})
	}
}
