package server_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/node/transport"
)

func TestCallThatTookEffectGetsNoRejection(t *testing.T) {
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
					return ledger.Outcome{}, server.ErrNotLeader
				}
			})
			f.expect(503, admin, "PUT", walletPath+"/policy", newWalletPolicy(2), "the outcome is unknown")
			f.expect(409, admin, "PUT", walletPath+"/policy", newWalletPolicy(2))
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

// A follower relays a second copy while the first waits for its turn.
func TestPacedEditIsReportedAsUnsubmitted(t *testing.T) {
	for name, entryIndex := range map[string]int{"on the leader": 0, "on a follower": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			defer f.Nodes[0].Server.FillEdits()()
			f.expect(429, admin, "PUT", walletPath+"/policy", newLargeWalletPolicy(2), `"unsubmitted":true`)
		})
	}
}

func TestEditThatTookEffectIsNotReportedAsUnsubmitted(t *testing.T) {
	for name, entryIndex := range map[string]int{"on the old leader": 0, "on a follower": 1, "on the new leader": 4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			defer f.Nodes[4].Server.FillEdits()()
			f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
				return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
					must(submit(ctx, request))
					f.SetLeader(f.Nodes[4])
					return ledger.Outcome{}, server.ErrNotLeader
				}
			})
			response, err := f.httpClient.Do(f.newRequest(admin, "PUT", walletPath+"/policy", newLargeWalletPolicy(2)))
			must(0, err)
			defer response.Body.Close()
			if body := must(io.ReadAll(response.Body)); response.StatusCode != 429 && response.StatusCode != 503 || bytes.Contains(body, []byte("unsubmitted")) {
				t.Errorf("the answer is %d %s, expected an unknown outcome", response.StatusCode, body)
			}
		})
	}
}

// A proxy sends the request again after it has lost the answer.
func TestResentEditIsNotReportedAsUnsubmitted(t *testing.T) {
	f := newFixture(t, 0)
	request := f.newRequest(admin, "PUT", walletPath+"/policy", newLargeWalletPolicy(2))
	sendCopy := func() (int, []byte) {
		copied := request.Clone(t.Context())
		copied.Body = must(request.GetBody())
		response, err := f.httpClient.Do(copied)
		must(0, err)
		defer response.Body.Close()
		return response.StatusCode, must(io.ReadAll(response.Body))
	}
	if status, body := sendCopy(); status != 200 {
		t.Fatalf("the first answer is %d %s, expected 200", status, body)
	}
	defer f.entry.Server.FillEdits()()
	if status, body := sendCopy(); status != 429 || bytes.Contains(body, []byte("unsubmitted")) {
		t.Errorf("the second answer is %d %s, expected a 429 with an unknown outcome", status, body)
	}
}
