package server_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/node/transport"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestCallThatTookEffectGetsNoRejection(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, entryIndex := range map[string]int{"on the old leader": 0, "on a follower": 1, "on the new leader": 4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			var hasApplied atomic.Bool
			f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
				return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
					outcome, err := submit(ctx, request)
					if hasApplied.Swap(true) {
						return outcome, err
					}
					f.expect(200, secondAdmin, "POST", walletPath+"/freeze", nil, `"version":3`)
					f.SetLeader(f.Nodes[4])
					return ledger.Outcome{}, coordinator.ErrNotLeader
				}
			})
			f.expect(503, admin, "PUT", walletPath+"/policy", newWalletPolicy(2), "the outcome is unknown")
			f.expectUnexecuted(409, f.newRequest(admin, "PUT", walletPath+"/policy", newWalletPolicy(2)))
		})
	}
}

func TestUndeliveredCopyKeepsARejectionDefinite(t *testing.T) {
	f := newFixture(t, 1)
	f.SetLeader(f.Nodes[3], f.entry)
	f.expect(409, admin, "PUT", walletPath+"/policy", newWalletPolicy(9))
}

func TestAnswerAboveTheMessageSizeIsForwarded(t *testing.T) {
	f := newSerialFixture(t, 1)
	large := &api.Change{Kind: api.ChangeCloseWallet, Wallet: strings.Repeat("0123456", transport.MaxMessageSize/6)}
	f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
		return func(context.Context, *logformat.Request) (ledger.Outcome, error) {
			return ledger.Outcome{Pending: large}, nil
		}
	})
	creation := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: "new", Chain: api.ChainSolana, Policy: newWalletPolicy(1)}}}
	for _, state := range []servertest.LinkState{servertest.LinkUp, servertest.LinkDown} {
		if state == servertest.LinkDown && server.IsRaceBuild {
			continue // The race detector makes the encoding take longer than a relayed call may.
		}
		f.SetLinks(state, f.entry, f.Nodes[0])
		waitUntil(t, "the answer is not a timeout", func() bool {
			response, err := f.httpClient.Do(f.newRequest(admin, "POST", businessPath+"/wallets", creation))
			must(0, err)
			defer response.Body.Close()
			if body := must(io.ReadAll(response.Body)); response.StatusCode != 503 && !bytes.Equal(body, must(api.Encode(large))) {
				t.Fatalf("the answer is %d %.200s, expected the leader's", response.StatusCode, body)
			}
			return response.StatusCode != 503
		})
	}
}

func newLargeWalletPolicy(version uint64) api.WalletPolicy {
	policy := newWalletPolicy(version)
	for i := range 400 {
		policy.Payees = append(policy.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i), byte(i >> 8)}})
	}
	return policy
}

// The leader answers only after the follower has relayed a second copy.
func TestFollowerPassesOnASlowRejection(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, code := range []api.ProblemCode{api.ProblemForbidden, api.ProblemVersionConflict, api.ProblemQuotaExceeded} {
		t.Run(string(code), func(t *testing.T) {
			f, problem := newFixture(t, 1), api.NewProblem(code, "injected")
			var copyCount atomic.Int32
			secondCopy := make(chan struct{})
			f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
				return func(ctx context.Context, _ *logformat.Request) (ledger.Outcome, error) {
					if copyCount.Add(1) == 2 {
						close(secondCopy)
					}
					select {
					case <-secondCopy:
					case <-ctx.Done():
					}
					return ledger.Outcome{Problem: problem}, ctx.Err()
				}
			})
			f.expect(problem.Status, admin, "PUT", businessPath, newBusinessPolicy(2), string(code))
		})
	}
}

func TestCallThatTookEffectGetsNoQuotaExceeded(t *testing.T) {
	f := newFixture(t, 1)
	var hasApplied atomic.Bool
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if hasApplied.Swap(true) {
				return ledger.Outcome{Problem: api.NewProblem(api.ProblemQuotaExceeded, "injected")}, nil
			}
			must(submit(ctx, request))
			f.SetLeader(f.Nodes[4])
			return ledger.Outcome{}, coordinator.ErrNotLeader
		}
	})
	f.expect(503, agent, "PUT", walletPath+"/payments/order", f.newPayment("order", api.Dollar), "the outcome is unknown")
}
