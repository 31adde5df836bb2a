package server

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/admission"
	"github.com/cuvane/cuvane/internal/node/http2server"
)

// leaderBackend implements only what admission needs.
type leaderBackend struct {
	Backend
	leader cluster.NodeID
}

func (b *leaderBackend) LocateLeader(cluster.Shard) cluster.NodeID { return b.leader }
func (*leaderBackend) GetQuorumRoundTrip() time.Duration           { return 0 }
func (*leaderBackend) GetDiskLatency() time.Duration               { return 0 }
func (*leaderBackend) CountClearingPayments(api.Chain) int         { return 0 }

func TestReaderShedsOnlyNewPaymentsOfABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payments = "/v1/businesses/acme/wallets/travel/payments/"
		self := cluster.NewNodeID(1, 1)
		backend := &leaderBackend{leader: self}
		s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: self, Backend: backend, Logger: slog.New(slog.DiscardHandler)})
		expectShed := func(method, target string, expected bool) {
			t.Helper()
			rejection := s.rejectHTTP2(&http2server.Stream{Method: method, Target: target}, []byte("{}"))
			if (rejection != nil) != expected || expected && len(rejection.Body) > http2server.MaxRejectionSize {
				t.Errorf("%s %s has the rejection %v, expected one: %v", method, target, rejection, expected)
			}
		}
		defer s.FillWindow()()
		request := newAdmissionRequest(&call{business: "acme", wallet: "travel"}, callCost)
		s.queues.calls.Wait(request, time.Now())
		s.queues.shedding.recordEvent()
		expectShed("PUT", payments+"new", false)

		go s.queues.calls.Wait(request, time.Now().Add(time.Second))
		synctest.Wait()
		s.queues.acceptedPayments.Add(hashPayment(&call{target: payments + "accepted"}))
		expectShed("PUT", payments+"new", true)
		expectShed("PUT", payments+"accepted", false)
		expectShed("DELETE", payments+"new", false)
		expectShed("PUT", "/v1/businesses/other/wallets/travel/payments/new", false)
		expectShed("PUT", "/unknown", false)
		backend.leader = cluster.NewNodeID(2, 1)
		expectShed("PUT", payments+"new", false)
		time.Sleep(admission.MaxDelay)
	})
}

func TestRetryAfterOfAPaymentGrowsWithTheShedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = "/v1/businesses/acme/wallets/travel/payments/order"
		self := cluster.NewNodeID(1, 1)
		backend := &leaderBackend{leader: self}
		s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: self, Backend: backend, Logger: slog.New(slog.DiscardHandler)})
		s.queues.initialize(backend, 1)
		defer s.FillWindow()()
		c := &call{business: "acme", wallet: "travel", target: target}
		request := newAdmissionRequest(c, callCost)
		s.queues.calls.Wait(request, time.Now())
		go s.queues.calls.Wait(request, time.Now().Add(time.Second))
		synctest.Wait()
		for _, expected := range []string{"1", "2", "5", "8", "8"} {
			var answer response
			for range 3*retryRatePerCore - 2 {
				answer = s.executeAsLeader(c)
			}
			rejection := s.rejectHTTP2(&http2server.Stream{Method: "PUT", Target: target}, nil)
			for _, headers := range [][]http2server.Header{s.listHeaders(&answer), rejection.Headers} {
				if !slices.Contains(headers, http2server.Header{Name: "Retry-After", Value: expected}) {
					t.Errorf("the headers are %v, expected Retry-After %s", headers, expected)
				}
			}
		}
		time.Sleep(admission.MaxDelay)
	})
}
