package server_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

// The simulation's client retries after the error of a full disk, which is valid only while a server answers it with 503.
func TestDiskErrorOfTheLeaderIsRetryable(t *testing.T) {
	for name, entryIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			f, diskErr := newFixture(t, entryIndex), fmt.Errorf("flush the state: %w", syscall.ENOSPC)
			f.pay(200, "earlier", api.Dollar)
			f.Nodes[0].ReadError.Store(&diskErr)
			f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
				return func(context.Context, *logformat.Request) (ledger.Outcome, error) { return ledger.Outcome{}, diskErr }
			})
			const expected = `"code":"unavailable"`
			for _, answer := range []answer{
				f.expect(503, agent, "GET", walletPath+"/payments/earlier", nil, expected),
				f.expect(503, admin, "GET", businessPath+"/payments", nil, expected),
				f.expect(503, admin, "POST", businessPath+"/freeze", nil, expected),
				f.pay(503, "later", api.Dollar, expected),
			} {
				if answer.header.Get("Retry-After") == "" {
					t.Errorf("the answer %s lacks Retry-After", answer.body)
				}
			}
		})
	}
}
