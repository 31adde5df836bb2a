package server_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestCanceledPollEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, usesHTTP2 := range []bool{false, true} {
		for _, path := range []string{"leader", "follower", "relay"} {
			t.Run(fmt.Sprintf("%s/usesHTTP2=%v", path, usesHTTP2), func(t *testing.T) {
				f := newFixture(t, 1)
				switch path {
				case "leader":
					f.entry = f.Nodes[0]
				case "relay":
					f.SetLinks(servertest.LinkDown, f.entry, f.Nodes[0])
				}
				client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.RootCAs}, ForceAttemptHTTP2: usesHTTP2}}
				ctx, cancel := context.WithCancel(t.Context())
				go func() {
					if response, err := client.Do(f.newRequest(admin, "GET", businessPath+"/events?after=99&wait=60s", nil).WithContext(ctx)); err == nil {
						_ = response.Body.Close()
					}
				}()
				// A plain read of events counts too, but only for a moment.
				countStableHolds := func(expected int) func() bool {
					return func() bool {
						for range 100 {
							if time.Sleep(time.Millisecond); f.Nodes[0].Server.CountHeldPolls() != expected {
								return false
							}
						}
						return true
					}
				}
				waitUntil(t, "the leader holds the poll", countStableHolds(1))
				cancel()
				canceledAt := time.Now()
				waitUntil(t, "the poll ends", countStableHolds(0))
				if duration := time.Since(canceledAt); duration > 6*time.Second { // A hold lasts at least 7.5 s.
					t.Errorf("the poll ended %v after its cancellation", duration)
				}
			})
		}
	}
}

func TestConnectionServesCallsAfterALongPoll(t *testing.T) {
	f := newFixture(t, 0)
	f.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	for range 3 {
		f.expect(200, admin, "GET", businessPath+"/events?after=99&wait=50ms", nil)
		f.expect(200, admin, "POST", businessPath+"/freeze", nil) // The client does not repeat a POST on a new connection.
	}
}
